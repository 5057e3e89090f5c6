# After a gateway's crash, a redirecting source kept a lock that the service's next instance needed.

An independent tester of the latest fixes, a model, found it on real processes. Release 0.3.0 did not have it. Each target on the source's host failed to start, and a holder with SIGTERM exited with its state.

**Cause.** A failed start did not end an extended redirect on the same host.

**Fix.** Control ends the redirects at once if the holder is terminating. It also ends them if an instance of the service stops
on that host, an attempt fails there, or a start there takes 3 s longer than the source's did.

**Cost.** Such a move can use one of its three attempts. Ending the redirect at every launch on that host would avoid that, but
a gateway without control could then miss only one move on two hosts.

**Tests.** `extended_redirect_ends_for_a_terminating_holder` and `extended_redirect_ends_if_a_target_on_its_host_exits_or_hangs`
failed without the fix.
