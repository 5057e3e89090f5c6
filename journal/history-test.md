# A history test with overlapping faults

## The problem

The fault matrix injects one fault at one step. Nothing overlapped faults with image moves, outbound connections, UDP flows, zones and
gateway evacuations. An earlier random checker lived outside the repository, and covered only library services.

## Options

| option | result |
|---|---|
| Port the earlier checker | It has 1,300 dense lines, with its own clients and three services of its own. Nearly all would duplicate `tests/faults`. |
| Build on the clients and checks of `tests/faults` | Chosen. It lacks the other's HTTP pooling, half-closes, QUIC datagrams, key updates and disk faults. |

A round has one fault that may cost something, and three that may not. So a replicated service never has a reason to lose its state,
and each reset must fall inside one fault's round.

## Promises and checks

| promise | check in `tests/history/checks.py` |
|---|---|
| P1: only the holder gets input, and a replaced one is fenced | `check_instances`, `check_counter`, `check_outbound_fence` |
| P1: a UDP client stays out of its port's next owner | `check_port_owners` |
| P2, P10, P11: exact bytes, memory and files | `check_stream_bytes`, `check_outbound_bytes` |
| P2: a datagram arrives once and in order | `check_udp_flows`, `check_instances` |
| P3: acknowledged changes are read everywhere | `check_control_reads` |
| P4, P6, P7, P9, P11: no needless reset | `check_stream_ends`, `check_outbound_ends` |
| P7, P9, P10: no needless loss of state; reconnects succeed | `check_state_losses`, and the wait after each round |
| No snapshot falls inside a move hook | `hooks_service.py`, through `check_stream_bytes` |
| P5: stalls | Only counted |
| P5: memory; P8; bans; rollouts; shared addresses | Not covered |

Two exemptions are wider than the manual. A crash during an evacuation may reset every connection of the moving addresses, whichever
gateway had it. A takeover may reset any connection of its service until the round ends.

## Findings

All runs used a debug build, at a load average of 100 to 220 on 32 cores.

| symptom | cause |
|---|---|
| The earlier checker saw one QUIC datagram of 76,170 arrive after two later ones. | The product. A packet that waits while an upgrade transfers its connection can be overtaken. It arrived once. The manual now says so. |
| The earlier checker reported four needless resets. | The checker. It dated a gateway's crash from the start of the upgrade, and these clients connected between that and the kill. |
| A UDP flow lacked some datagrams after a crash in an evacuation, and continued. | The checker, which expected a new flow after each gap. The flow had moved, and the source that forwards its datagrams was down. In six such crashes, flows continued after a gap in two, both of a source, and lost no reply. Only that case is now accepted. |
| UDP replies were missing after a zone was cut off for 16 s. | The test. The service had answered, and a burst of about 320 replies exceeded the client's receive buffer. It now has 8 MiB. |
| One QUIC client stayed more than 30 s behind. | The test. `ss` showed 84 KB unread in a client's socket, because asyncio reads one datagram in each iteration. It now reads all. |
