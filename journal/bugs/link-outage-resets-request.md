# A link outage of 40 s reset a partly delivered HTTP request

An independent tester of the core, a model, found it. The client had sent all of it.

**Cause.** The instance's sweep counted time without a link against the client.

**Fix.** A sweep skips the streams of a detached tunnel, and restarts their timeout.

**Cost.** None.

**Test.** `link_outage_does_not_count_against_an_incomplete_request`.
