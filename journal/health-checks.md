# Hung holders

## The problem

In 0.1.0 a holder could be unresponsive for minutes while `status` showed nothing. Heartbeats came from
the SDK's control thread, which runs beside a deadlocked event loop. Behind the sidecar even the links stay
alive, so gateways notice nothing. A rollout would have promoted such a build.

## Detection

These options were compared by reasoning. Only the last was built.

| option | verdict |
|---|---|
| Every instance sends heartbeats all the time. | 8,000 requests a second at 4,000 services, nearly all without news. |
| The event loop touches a file that the agent reads. | A file system call can block the loop, and services without an agent are not covered. |
| Gateways probe with a client's request. | They do not know the service's protocol. |
| The control thread checks the event loop, and reports only failures. | Chosen. It costs one wake-up in 2 s, and no traffic while all is well. |

The sidecar answers a check after any frame from its service, and sends the existing `Ping` if there is
none. Programs written for the first version of its protocol are therefore checked without a change.

A process that is paused as a whole cannot report. Gateways report it once it has a client. During a trial
that is too late, so control asks for heartbeats then, and takes their absence beside a live agent as a hang.

`unresponsive_ms` is optional because the event loop also sends heartbeats, for each new roster. Recording a
fault raises the roster's version, so with a plain 0 a sidecar would have retracted its own report.

## Reaction

Kubernetes restarts a container that fails its liveness probe. Here a restart destroys the only copy of
the state, and a long garbage collection, a debugger and a swapping host all look like a hang. A hung
holder is therefore reported, halts its rollout and gets no moves, which would hold budgets for ten minutes.
Giving up its state is left to the operator.
