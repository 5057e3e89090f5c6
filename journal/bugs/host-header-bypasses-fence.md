# A stale gateway gave a new owner's client to the old owner if `Host` differed from the TLS server name

An independent tester of routing, a model, found it. A lobby handled a request whose TLS server name a `tls` service had
taken.

**Cause.** `Host` replaced the TLS server name in the route stamp, so the instance compared the wrong name.

**Fix.** The stamp carries both names, and the loss of a URL without a path refuses either. The second name follows the
old payload, which release 0.3.0 still reads.

**Cost.** Only an instance and a gateway of this release check the second name.

**Test.** `lost_tls_server_name_is_refused_whatever_the_request_names`.
