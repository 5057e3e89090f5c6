# A killed helper process left a service that reset all new clients

**Symptom.** After SIGKILL of the namespaces' spawner, the server ran on, but the sidecar could create no socket in its network. Nothing reported that.

**Options.** Failing the instance would lose state that is still intact. So the sidecar keeps a descriptor of each namespace, and starts a spawner that
joins them. If that fails for 30 s, it kills the server, which is a recorded loss.

The server's parent was the old spawner, so its exit status is then unknown. Making the sidecar a subreaper would not help: its tracer thread
would reap the server, and the engine relies on a parent outside the sidecar.

| other part | when it ends |
|---|---|
| Init of the namespaces | The kernel kills the server, and the instance fails. |
| The watchdog of a child without namespaces | It is started again. Before, a later SIGKILL of the sidecar left the child's descendants running. |
| The thread that relays the child's own connections | It now retries after an error of the packet queue. Any other error ends the process. Before, it only logged that, and the connections hung. |
| The thread for connections through gateways | It ends the process. |
| The tracer's thread | The kernel kills the server. |
| Any thread that panics | The release profile aborts the process. |

**Test.** `tests/test_forward_exits.py`.
