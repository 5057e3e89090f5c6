# The gateway's core

## Problem

Release 0.1.0 could send a client to the wrong service. A client finished its TLS handshake after its
service was deleted. The worker created an entry for the deleted service and stored its slab index
under the service's id. The idle sweep freed the slot but kept the index, another service took the
slot, and a restore brought the id back.

A million simulator seeds had passed, because the simulator had its own small gateway. The real
service table and client lifecycle were tied to sockets and had no unit test. Waiting, opening,
lingering and close logging also existed twice, and had drifted: a client that the budget refused
was logged as `budget_exhausted` on TCP and as `connect_timeout` on QUIC.

## Keys

| option | result |
|---|---|
| Remove the stale index in the sweep | Fixes one path. A restore before the sweep still met the deleted entry, and its clients were reset. |
| Generational keys for services | A stale key names nothing. That early restore still failed, because the key was valid and its entry was the wrong one. |
| Generational keys everywhere, and an identity check on the service record | Chosen. A service id is not an identity inside one process, since a restore repeats it. |

Tunnels needed a generation too. Stream ids start again in each tunnel, and TCP clients were safe
only because they cleared their id before anyone served them. A `TunnelKey` now counts the service's
lost tunnels, so that order no longer matters. quinn picks and reuses connection indexes, so a QUIC
key pairs the index with the core's client key. The comparison reads the entry that is about to be
used anyway.

## Shape

| option | why not, or why |
|---|---|
| A core that is generic over a socket trait | It fixes the readiness model in the core. A completion-based driver would have to imitate it. |
| A lifecycle struct inside each driver's client | The waiting queues and timers would stay in the drivers, twice. |
| The core owns a client table, and drivers own the per-message state | Chosen. No message touches the core's client entry, and all route, tunnel and lifecycle state of a worker is in one value without descriptors. |

Rare outputs (dials, opens, closes) go through an action queue. Tunnel events go to a closure,
because a queue would cost a store and a load for each message. The closure's lifetime lets a turn
keep plain slices of the link input, which replaced recovering offsets by pointer subtraction.

## Cost

`splice bench peers --proxies splice --rate 30000 --connections 1000` ran alternately, on a machine
with a load average above 130. Each build used its own generator and instances, and the figures of
0.1.0 are its CPU share divided by the rate. They are microseconds of gateway CPU per message.

| case | 0.1.0 | with the core |
|---|---|---|
| `room_broadcast` | 16.7, 17.7, 12.7 | 15.4, 16.3, 13.7 |
| `hot_echo` | 14.7, 17.3, 18.7 | 11.9, 19.9, 23.8 |

The noise exceeds any difference: batching alone varied from 0.14 to 0.74 link packets per echo.

The guess that one lifecycle would shrink the source was wrong. Without tests, the gateway went from
9,999 to 10,766 lines. Fair admission and the reset log came in the same step, but most of the growth
is the core's interface and the constructors that replaced two shared structs.

## Input before a reset

Linux keeps a socket's receive queue readable after a RST, but the gateway closed the client at the
first error event or failed write. A client that sent 8,000 bytes and reset lost everything past
the stream's credit. The stream now reports a failure after the input that preceded it.

The first version waited for credit up to the linger timeout of 60 s. A service that has paused the
stream would then learn of the reset a minute late, so that wait ends after 10 s without progress,
which outlasts a freeze and a link timeout.

## Tunnel timeout

Only instances timed tunnels out, so the clients of an unreachable holder hung forever. The gateway
now does too, and sends its value in `Hello`. A timer that fires more than 2 s late shows that the
gateway itself was paused, so it first dials again: the holder may have been paused with it.

## What the simulator showed

The seeded stale key needs entries to be removed, so an eighth of the seeds have rare, short
connections and an idle timeout of 1 s. With that timeout in every seed, runs failed to drain: a
gateway dropped an idle tunnel, and the instance kept memory for it until its tunnel timeout of 60 s.
That is allowed, so the idle timeout now equals the seed's tunnel timeout, as the defaults do.

## The size of the second restructuring

It did not make the source smaller than release 0.2.0's. The count is the lines of each changed Rust file under `src/`, without test
files and trailing tests, after each commit minus before it.

| change | commits | lines |
|---|---|---|
| HTTP, the relay, the view and the upgrade in the core | `b0c084f`, `ebc118e`, `6ee1f55`, `cc2d58b` | +684 |
| Deleted compatibility with 0.1.0 | `1acb004`, `d94d654`, `0a48e17`, `992b23b` | -190 |
| Cargo features, in one commit with the AF_XDP fallback | `241c78b` | +216 |
| One key cache, and entry points for fuzzing | `4e64297`, `83d2362`, `2aa36a4` | +52 |
| One generator | `cc0db55` | +115 |
| The simulator | `82dd3bf`, `b5fbfc1`, `f62fbac`, `9ca0f3c` | +1,450 |

That is 762 more lines in `crates/`, and 2,327 with the tools.

A later search deleted nothing, so the figure stands. A count of identifiers found no unused public item, field or variant in `crates/`,
though it misses one that shares its name with a used one. The code that mentions release 0.1.0 concerns stored data, or refuses such
a node. A search for repeated runs of five lines found 24 textually equal pairs, which were not examined one by one.

### A second search for duplication

**The source is still larger: by 315 lines in `crates/`, 125 in the benchmark and 1,450 in the simulator.**
`experiments/source_growth.py` prints these for the commits of the table above and those below.

| change | commits | lines |
|---|---|---|
| One expansion of HMAC secrets, and entry points for fuzzing | `f19837d`, `f8af6a2`, `2f8bcd2` | 0 |
| The players of `bench matches` on the generator, and one way to start a cluster and a service | `96c1574` | +48 |
| One macro for the metrics of all three roles, and locks without poisoning | `cd1e8c5` | -128 |
| One wait for a service in the CLI, and less forwarding in the benchmark | `cb48b68` | -48 |
| Each stored layout named once | `6c70ab8` | -181 |
| Each default of the gateway's configuration stated once | `5b5ae75` | -40 |
| One launch condition, close code and message encoder | `ac6d0f4` | -7 |
| Names and lists of enum variants derived with strum | `723e97c` | -81 |

Two mixed commits make the count too high. All of `241c78b` counts, though only about 130 of its 216 lines are the Cargo features.
`6d681bd` does not count, though it deleted version 1 of the sidecar protocol while it added version 3.

The search read the benchmark, the lab, the CLI, the agent, the client, most of control and the gateway's control thread.
Another count of identifiers found no dead function. What paid was a declaration written three or four times, and not repeated logic.
A macro for API errors would only shorten the code, and was not tried.

A third search read the SDK, the protocol, the scheduler, the CLI and the QUIC path for 530 lines to delete, and found the last two rows: 88 lines.
No logic of more than about six lines was repeated. `derive_more` could replace about 85 lines of operator, `Deref`, `From` and `Display`
implementations. That was not tried, because the SDK would gain a dependency and the total would stay above zero.

### The bugs that the simulator once missed

Of the eight, `scripts/check_seeded_bugs.py` has five as four entries, since TCP and QUIC now share one backlog. Each of the other three drops
a field from an exported `Upstream`, and one unit test fails for it:

| field | test |
|---|---|
| `granted_target` | `target_outside_the_private_pools_stays_granted` |
| `lost_standby` | `target_whose_veto_was_lost_is_dialled_after_the_source_has_exited` |
| `tunnel_timeout` | `timeouts_of_a_waiting_client_and_of_a_detached_tunnel_continue` |

### Speed beside release 0.2.0

One generator drove both builds' nodes and services alternately, five times, at a load average near 50:
`splice bench peers --proxies splice --rate 30000 --connections 1000 --step-ms 600`. The medians agree within the noise.

| case | 0.2.0 | `6c70ab8` with later fixes |
|---|---|---|
| `hot_echo`, µs a message | 14.5 (13.6–16.0) | 14.5 (8.2–19.3) |
| `room_broadcast`, µs a message | 9.2 (8.7–9.6) | 9.4 (8.2–10.3) |
| `bulk_throughput`, Gbit/s | 13.0 (11.8–14.3) | 13.5 (11.8–14.5) |
| `new_connections`, a second | 5,678 (3,552–7,300) | 6,506 (5,728–7,550) |

The storm did not run again, so [its longer stall](storm-rounds.md) remains unexplained.
