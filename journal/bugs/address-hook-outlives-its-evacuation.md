# An evacuation's last phase could reset the connections that it had moved

Found by an independent tester of evacuations, a model. Each cause was found by reading, and then shown in the lab.

| case | cause | fix |
|---|---|---|
| The hook hangs, and the gateways lose their connection for `link_ms`. | The target ran the hook in the task that also greets a connection. The source counted it as lost. Each second also queued one more run of the hook. | The hook has its own task, and runs once at a time. |
| The source's machine is lost, and boots after the address has moved on to a third gateway. | It resumed its stored plan, and the first target's hook took the address back. | A source without the addresses can only continue a session that the target still has. |
| The target crashes while its hook runs, and the operator repeats the command. | Both gateways had the address. The default target was a third one, whose hook took the route from the second one's clients. | Control refuses while a third live gateway advertises the address. |

The source cannot know whether a silent target's hook has run, so the third case can still leave an address on two machines.
A source that never resumes without its addresses was rejected: after a quick reboot, resuming saves the moved connections.

**Cost.** If another gateway advertises an address of the source, such as a shared one, the checks run twice. The refusal takes 5 s, to exclude a stale heartbeat.

**Tests.** `tests/test_gateway_evacuation_addresses.py`.
