# The benchmark harness

## Measuring gateway memory from outside

The memory promise includes kernel socket memory, and on loopback all gateways and clients share one
network namespace.

| option | verdict |
|---|---|
| `/proc/net/sockstat` | Not built: its memory figure cannot be attributed to a process. |
| A cgroup per gateway | Not built: exact and cheap, but it needs root or delegation. |
| A `sock_diag` dump, joined by inode with `/proc/PID/fd` | Chosen. It needs no privilege. |

The dump has buffers but no fixed objects. `/proc/slabinfo` gave 2,496 bytes for `TCP`, 832 for the
inode, 192 each for the file and the dentry, and 216 for epoll: 3,928 bytes, charged as 4 KiB.

**Wrong guess:** that a pass each second would be cheap. At 30,000 connections the sampling thread took
0.25 cores on a busy machine: 45% in the dump and 35% in `readlink`. In the 100,000-connection storm it
took 0.5 cores. The pause after a pass is now 19 times its duration, within 1 to 4 s. That can miss a
short peak of socket memory. Resident memory and the budget are high-water marks, so they lose nothing.

## Several machines

A fixed wall-clock start for every role was the first plan. It needs a guess of the set-up time, which
was 35 s for 600 agents and 4,000 services on one busy machine, and a guess that is too short wastes a
fleet run. Instead the driver sends each machine one line with the seed and the time until the ramp.
Machines derive fault targets from that seed, so none accepts commands. The cost is that a fault cannot
wait for a handover there, which the report states.

A rehearsal that killed machines during a storm found two things:

- The driver looked twice a second for services on a machine that was declared lost. One service moved
  there and lost its holder between two looks, and its 181 resets counted as unexcused. It now looks
  every 20 ms. A miss fails a good run; it cannot pass a bad one.
- When a gateway and a host die together, takeovers wait for an operator, as designed: 6 of 40 moves
  never finished. With `splice gateway remove` 4 s after the loss, all 40 finished and every gate held.

## Checking a long control history

Porcupine caches one bit set per step, so its memory is quadratic in the history. Half an hour has about
65,000 register calls, which computes to 500 MB. The checker takes windows of 4,000 reads that overlap
by 500, with every write that could explain them. A linearizable history always passes. A violation
escapes only if no window contains a witness of it.

## Stopping a cluster

Instances outlive their agent on purpose, and tests restart nodes from outside, so neither the process
tree nor a process group describes a cluster. Members are found by the cluster directory in their
environment or command line. A watchdog process waits on a pipe and does the same removal after a SIGKILL.

**Wrong guess:** that a process group per node was enough. With autogroup scheduling each session gets
one CPU share. Every instance had its own session, while all gateways, control nodes and clients shared
one. They now get their own sessions too. The gain was not measured separately.

## Faults on several machines, and host faults

Each machine used to draw a fault's targets from the seed and from a read of `status`. A machine whose read was answered late saw
the next leader, so one `control_crash` killed three. The driver now draws once, and sends the targets on the start channel.

A round that emptied hosts named a target host for each move, round-robin, and so waited out its deadline on hosts that were dead or full.
It now cordons the sources, and the scheduler chooses.

A host fault excuses a reset only if the service had no replica in sync *before* the fault. Looking again later would let a wrong `Drop`
excuse the loss that it caused. Each service's excuse ends when it has left the host, and not with the fault.

**Recovery** of a connection that survives was first the time until its next message. At two messages a second that is 2.3 s at p99 with
no fault at all. It is now the connection's worst lateness, which equals the time from the fault for a probe, and is 0 for a client that
noticed nothing. A reset connection counts from the fault to the first byte on its replacement.

The first failover in the demo gave 192 wrong bytes. The test service marked its parts dirty at the end of a turn and before a freeze, and a
checkpoint could precede both.
