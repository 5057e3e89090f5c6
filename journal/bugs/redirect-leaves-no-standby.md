# After a gateway's crash, a service without agents lost its state at SIGTERM.

An independent tester of the latest fixes, a model, found it on real processes. Release 0.3.0 did not have it. Two machines ran the service under a supervisor. A move's source redirected the dead gateway for 60 s,
so its supervisor started no standby, and the next holder exited after its 25 s.

**Cause.** Control ended an extended redirect only for the capacity of a host with an agent.

**Fix.** It ends a service's redirects when its holder is terminating. Without agents and without a standby, it also ends them
when a move is due, a replica is missing, or the holder is silent or lost.

**Cost.** A gateway that is cut off from both control and the source has less time to follow in these cases.

**Test.** `extended_redirect_ends_when_its_source_is_needed_as_the_standby` failed without the fix.
