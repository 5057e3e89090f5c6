# An upgraded gateway forgot the ticket keys of an earlier control leader

An independent tester of the gateway, a model, found it. A session of one minute did not resume after a rolling release.

**Cause.** A successor fetched its keys only from control, whose leader keeps them in memory.

**Fix.** The offer carries the keys, in a JSON member that earlier releases ignore. For a gateway that restarts, the
others return their keys to the leader, which keeps them in memory and passes them on within the group.

**Cost.** None.

**Test.** `test_session_resumes_after_an_upgrade_without_control`,
`test_session_resumes_on_a_gateway_that_restarts_under_a_new_leader`.
