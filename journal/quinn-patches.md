# Patching quinn during the build

## Problem

Three memory escapes and one stall had their cause inside quinn-proto 0.11.19, the newest release. Its API could neither show nor prevent them.

- A stream's index of fragments never shrank. The gateway estimated its size from frame counts, and an upload in order cancelled the estimate.
- One unread byte retained the buffer of a whole compaction.
- All streams had one fixed window. It had to be 512 KiB for a fast upload, so 16 paused streams took a connection's 8 MiB.

[The first design](quic-input.md) had rejected a fork for its maintenance, and worked around quinn in the packet key instead.

## Carrying a patch

| option | result |
|---|---|
| Wait for upstream | No release has a fix. Pull request 3158 shrinks only ended streams, and 3036 omits the index. |
| Commit a copy, or use a Git fork | Rejected: our 300 lines would hide in another project's source, or depend on a second repository. |
| A script that patches a copy for `[patch.crates-io]` | Rejected: Cargo reads that path before it runs anything, so a fresh clone and `cargo install --git` would fail. |
| A crate whose build script patches the registry's source, and includes it | Chosen. |

The build script must find that source. A search of Cargo's cache would miss vendored sources. `cargo metadata` on the workspace needs every
package of every member, which an offline build may lack. So it runs on a generated manifest with one dependency.

`include!` accepts no inner attributes, so the script blanks those lines. Modules resolve relative to the included file, and nothing else needed a change.
Seven of quinn's 305 unit tests failed at first, because they count packets and our rustls offers a post-quantum key share. A patch turns that off for the tests.

## Memory

quinn now shrinks the index, gives each merged run its own allocation, and reports both. The gateway charges that sum in place of its estimate.
A first version reported only the index. A partly read run also keeps its whole allocation, so copies are counted at their original size.

Heap growth of a debug build with a budget of 8 MiB. `tests/test_quic_memory.py` has the clients.

| client | 0.4.0, stopped at the limit | with the first version |
|---|---|---|
| Gaps beside an upload | 9 MiB | 0 MiB for 30 clients |
| Filled gaps on open streams | 10 MiB | 4 MiB for 30 clients |
| One byte of each compaction | 13 MiB for 3 clients | 3 MiB for 8 clients |

The test of dropped packets had passed only through the overestimate: quinn merges its input, which never reached the limit. It now sends frames
that each retain a packet. The new test failed in 3 of 30 runs. The cause was in the test client, which sent crafted packets with key phase 0
after quinn's first key update, at a random packet count.

That sum then only grew: a read freed a copy, and did not subtract it. An independent tester, a model, found it by reading. A client with six streams
of small messages was closed with `budget_exhausted` in its service's sixth pause, at a budget of 8 MiB, where 0.4.0 passed all twelve. The tests had checked
only that memory stays low, which closing the client also achieves. `test_merged_fragments_leave_the_budget_once_they_are_read` checks the other direction.

quinn also closed a connection whose unread stream had over 1,024 fragments without any gap. The gateway used to pad decrypted packets so that quinn merged them.
A second merge in quinn, of four lines, replaced that.

## Stream windows

A stream now starts with 32 KiB, the connection's base window, so a new connection loses nothing. Credit cannot be withdrawn, so the question is who gets more.

| rule | result |
|---|---|
| Divide the budget by the stream limit | Not built. It gives 10 KiB, and so one more round trip for most messages on a new stream. |
| Reserve each stream's growth from a pool | Not built. Streams that were once fast and are now idle would keep the pool, and limit a new upload to 32 KiB for each round trip. |
| Grow by the bytes that are read | Dropped. A paused stream would hold only 32 KiB even if it is the only one. |
| A window of twice the stream's share of the connection's window | Five paused streams stopped near 200 KiB each, although memory was free, and an existing test failed. |
| The same share as credit beyond the unread bytes, until unread input takes half of the connection's limit | Chosen. |

The credit of all active streams adds up to about 1 MiB, so many streams that pause together cannot overshoot much. 100 paused streams leave credit for another
one, whether they fill together or one after another. Two costs remain. A message above 32 KiB on a new stream of a fast connection takes one
more round trip. Streams that were each fast alone, and then idle, keep their credit, and 16 of them can still fill the connection if all pause.

Milliseconds until an upload on a new stream was acknowledged, in this order on one connection. The path had 50 ms, the client was aioquic, both gateways were
debug builds, and the load average was 70. The versions alternated three times.

| upload | 0.4.0 | with stream windows |
|---|---|---|
| 3 MB, on the new connection | 851, 826, 762 | 827, 783, 882 |
| 20 kB | 57, 61, 60 | 56, 59, 56 |
| 100 kB | 70, 70, 69 | 120, 123, 114 |
| 400 kB | 152, 125, 131 | 213, 193, 207 |
| 3 MB | 552, 559, 474 | 599, 621, 695 |

## What stays outside quinn

The packet key still scans frames, and turns a reset into a FIN. The limits on rate and memory need that scan before quinn accepts a packet, and the
rewrite adds only a dozen lines to it. A patch would move that code, and not remove it.
