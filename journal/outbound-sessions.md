# Outbound connections in a session of the process

**Problem.** A process image must keep its TCP connections to databases and brokers. A gateway can hold the fixed leg, as it does for clients.
But a program connects while it starts, before it holds its service, and again in its final save, after it has stopped holding it.

## Which tunnel carries them

| option | result |
|---|---|
| Streams in the holder's tunnels, which gateways dial | Rejected. A starting instance and a rollout's target have no such tunnel. The SDK's event loop is blocked during the start and the final save. Streams that a target opens would collide with the ids in the restored tunnel. |
| Make the instance the holder before its server listens | Rejected. A forced rollout would end the old version before the new one has proved that it starts. |
| **A tunnel of the process, which the sidecar dials** | Kept. It reuses `Tunnel` and `Link`, and leaves the handover and the gateway's workers unchanged. It costs a private port on each gateway, and a thread at each end. |

The options were compared by reading the code. Only the last was built.

A session's random id travels in the image, and entitles its next instance to resume it. So a move needs no step at the gateway, and no control quorum.

## The fence

A first design fenced by the route's epoch alone. It would have taken a live replica for a deposed instance after a readdress.
Gateways now get the list of each service's running instances. An unlisted owner loses its link at once. Its legs are reset only if no target can have
its image, because the map may drop a source before its target has attached.

## Connects and keepalives

The program's SYN waits until the gateway has connected, so a refusal is a real `ECONNREFUSED`. Accepting first would have saved that round trip
and turned every refusal into a reset.

The program's own keepalive probes end at the sidecar. One fixed keepalive on every leg would reset idle connections that survive a partition on a host,
and detect a dead peer later than a program asks. A thread therefore copies the options from the program's socket, for connections that last over a second.

## Verification

The simulation found two faults:

- After a single failed dial, a connect in progress went to another gateway, and the destination saw an additional empty connection. It now waits 500 ms first.
- A connect hung if its gateway was lost in the last turn before a pause, because the image lacked the event that repeats it.

Seven bugs were seeded, and 40 seeds catch each: a source that runs while frozen, lost unread bytes, a lost FIN, a reset that overtakes data,
no fence, no check of the lists, and a fence that resets a moved session. The lost FIN first passed, because the final close hid it. Some simulated
ends now wait for the other's FIN.

One run of a debug build on a loaded machine, with a Python client on loopback, gives only an upper bound on the cost:

| path | round trip, median | upload | download |
|---|---|---|---|
| Direct relay | 68 µs | 680 MB/s | 460 MB/s |
| Through a gateway | 226 µs | 250 MB/s | 210 MB/s |

## Instances without an agent

A standby that an orchestrator starts runs its adapter before it has a certificate, so its first connections are direct. The forced move at SIGTERM
reset them, and a Redis subscription lost 1 of 5 messages. Only the last option was built.

| option | result |
|---|---|
| Start the program only after the join | Every startup falls into the old holder's termination period, and a pod is ready although its program cannot start. |
| Hold each SYN until the join | The join needs the program's hello, which follows its `connect`. A standby may also wait for days. |
| Try one join before the program starts | It misses a standby that waits, and later replaces a lost holder. |
| Give a standby a certificate for sessions | A fenced instance still has its token, so it could connect again. |
| Start the program again after the join, if it has a direct connection to a listed destination | Chosen. The first start still proves that the program works. |

The target of an image is not restarted, because the image replaces its program. So only a first instance, or the target of a declared transfer, pays a second
startup. An unmodified server never had the problem: its standby starts it at the activation.
