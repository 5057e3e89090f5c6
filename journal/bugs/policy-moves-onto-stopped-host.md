# The reshuffle policy moved services onto a host that was about to power off

Found by an independent tester of the operator's tools, a model. With two hosts, 2 to 4 of 6 services returned after
`agent --stop-instances`, and were lost.

**Cause.** Such a host was the last choice of every move, and the first of `--address return`.

**Fix.** Operations, and single moves that have waited or failed, wait for another host. The policy readdresses. The five minutes count
from the end of the command.

**Cost.** After a shutdown that does not happen, an operation that needs that host waits for the restart of its agent.

**Tests.** `no_operation_moves_a_service_onto_a_stopped_host`, `address_policy_return_avoids_a_stopped_host`.
