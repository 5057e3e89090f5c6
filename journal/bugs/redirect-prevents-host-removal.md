# After a gateway's crash, an evacuated host could not be removed without force.

An independent tester of the latest fixes, a model, found it on real processes. Release 0.3.0 did not have it. The evacuation finished while a source still redirected. The operator stopped the agent, as the manual
says, so nothing reported that source's exit.

**Cause.** `host remove` counted every instance.

**Fix.** It ignores the source of a finished move. A stopped agent would leave that source's address on its interface, so a
cordoned host that shares its pool extends no redirect, and its evacuation waits for the exits.

**Cost.** In an evacuation from a shared pool, a gateway without control has 2 s to reach the source, as in 0.3.0.

**Tests.** `extended_redirect_does_not_prevent_the_removal_of_its_host` and
`cordoned_host_keeps_no_address_of_a_shared_pool_for_a_redirect` failed without the fix.
