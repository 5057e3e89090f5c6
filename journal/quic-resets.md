# Resets of QUIC clients on a lossy path

## Problem

`experiments/quic-storm.toml` with `path = { share = 1, loss = 0.01, rtt_ms = 40 }` failed the reset
gate with 1 to 36 of 12,000 connections, without any move. We had put that down to overload.

That guess was half wrong: 3 of 7 runs on 3 to 32 cores had one reset each, and were valid.
`experiments/quic-reset-trace.patch` prints quinn's statistics and the last packets of each reset client.

## Causes

**The drain ended during a client's retransmission timeout.** The gateway had reset nothing. The two
traced clients estimated their 40 ms round trip at 608 and 320 ms. The first figure is what a first
sample of 1 s, the timeout of a lost handshake packet, decays to after four more samples. Each then
lost the packet with its end message. One was due to send it again 3.4 s later, and the drain left 2.9 s.

**Under overload, handshakes timed out.** With the whole cluster on one or two cores, 71 clients got
`handshake_timeout`, and all 71 had lost a packet of their own. In the six traces that we read, it was
the one with the TLS Finished:

1. The first packet waits 2 to 4 s in the gateway's queue, and the client takes that for its round trip.
2. Its probe timeout is three times that, and doubled for each retransmission so far. quinn 0.11 keeps
   that count when it discards the Initial keys, although RFC 9002 resets it. The result is 11 to 48 s.
3. The gateway has nothing to retransmit, and closes after 10 s.

All runs with this cause were invalid, by scheduling lag and offered load.

## Options

| option | result |
|---|---|
| Sessions on an impaired path get 30 s after the drain | Our first fix. It removed these resets, but a gateway that hung at such a session's close would have passed too. Replaced. |
| Deduct only the time that the session's own path cost (chosen) | A test with a 1.5 s round trip went from 16 resets in 20 to none. Behind a paused gateway, all 20 impaired sessions still fail. Of six storms on three or four shared cores, four had no reset. The other two were overloaded and invalid, and had 34 and 35, mostly handshakes. |
| Extend the drain for every session | Not built. A healthy session that hangs for seconds must fail the gate. |
| `timeouts.handshake_ms = 60000` | On two cores, 56 clients had still not connected after 45 s, against 96 timeouts. It only hides the failure from the client. |
| The gateway sends a Handshake probe, so that the client notices its loss | quinn can ping only in the highest packet space. It needs a fork. |

The gateway's timer is not visible to a client. So when the path drops a packet of the gateway, the time
until its next one is deducted, up to 5 s. Only those sessions could hide a hang, and only for that long.

## The same verdict on other impaired clients

Random workloads showed two more false resets. A stuck TCP reader's kernel dropped a segment, and `ss`
showed the gateway's retransmission 7.5 s apart, against a drain of 5 s. That still fails the gate: the
generator cannot yet tell it from a hung gateway. And a slow QUIC reader consumed buffered input for 14 s after its gateway had crashed, which
made it look alive. A crash now excuses each such reader that was connected at the time.

A crashed test service also lost its unsent records of idle timeouts, so those resets looked unplanned. It
now reports them within 20 ms. Two workloads went from 2 and 11 such resets to 0 and 1 or 2, in two runs each.

## A gateway panic in debug builds

A random workload with rebinding on a lossy path ended a debug gateway. When a path validation fails,
quinn 0.11.19 restores the previous path but keeps the loss timer of the new one. That timer then finds
nothing in flight, which a `debug_assert!` forbids. A release build only doubles its probe timeout, and
queues a probe in a packet space that has no keys. The assertion is out of our reach, so debug builds now
compile quinn without its assertions. `test_failed_path_validation_keeps_the_connection` panicked before
that, and passed on a release build.

## Other failures of the reset gate in random workloads

| workloads | cause |
|---|---|
| 6 | The workload's `join_bytes` exceeded its `send_queue_bytes`. |
| 2 | QUIC clients on a 300 ms path were still receiving 30 s after the drain. Both pass without the path's jitter and loss. |
| 1 | The generator saturated its core, largely in `recv`, and lagged by 20 s, so the run was invalid. |
