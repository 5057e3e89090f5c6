# A successor with a slightly too low descriptor limit dropped idle HTTP connections

An independent tester of the gateway, a model, found it. 15 of 1,010 were lost at a limit of 1,024.

**Cause.** The first check ignored the process's own descriptors, and the second ran before idle connections are passed
on.

**Fix.** The successor compares the offered count with what its limit leaves for clients, links and listeners.

**Cost.** None.

**Test.** `test_successor_without_descriptors_for_unrouted_clients_is_refused`.
