# Client socket buffers and the clean close

## Problem

Kernel memory counts toward a gateway's bound. The kernel's own tuning lets one socket grow to
several MiB and has no limit per process, so the first version fixed both buffers at 64 KiB. With
2,000 stalled clients `ss` then showed a level 124 to 133 kB each. But in `bulk_throughput` the
gateway used only 58 to 72% of its core: it waited for windows.

## Options

Gbit/s on one core. The machine was shared and overloaded (load 50 to 150 on 32 cores), so compare
only within a column. The second column's Splice runs alternated.

| option | first trial | second trial | worst-case kernel memory |
|---|---|---|---|
| Fixed 64 KiB, 64 KiB per TLS write | 3.86 | 2.88, 3.43, 2.90 | 256 KiB per client |
| Fixed 1 MiB | 6.87, 9.15 | | 4 MiB per client |
| Growth from one pool, 240 KiB per TLS write | | 5.18, 5.53, 6.04 | 256 KiB per client, plus `buffer_mib` |
| The better of HAProxy and nginx | 2.83 | 3.86 | no limit per process |

Growth is the default: 1.9 times the fixed small size, with a bound. The larger TLS write landed in
the same commit, and its own share was not measured.

A buffer size set on the listener also fixes the TCP window scale of every connection, which no
later growth can undo. So the size is set after `accept`, at three system calls per connection.

## The tail of a clean close

The first version closed a socket once both directions had ended, and left the last bytes to the
kernel. That was wrong. Linux abandons an orphaned socket with a zero window once its probe interval
reaches the maximum RTO. Capping that RTO, to free vanished clients sooner, brought this down to
seconds, and a half-closed client that paused its reads got a reset instead of its answer. Review
found it, and `test_tail_waits_for_a_paused_reader_until_the_linger_timeout` failed before the fix.
The socket now stays open until its queue is acknowledged or makes no progress for `linger_ms`.
