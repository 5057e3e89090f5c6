# A gateway that loses its links and its map at once

## Problem

One random workload had a stall of 3.2 s. A gateway was cut off from control, and its links were reset
inside a handover. Control did not wait for that silent gateway, so the source exited 20 ms after its
release, before the gateway had dialled again. With no redirect left to follow, its clients stalled until
the partition ended. A partition longer than the tunnel timeout would have reset them.

## Options

Ten services move at once, with `control_partition` on both gateways and `backend_cut` on `import`.

| option | runs with a stall of 5 s |
|---|---|
| As before | 11 of 14 |
| The gateway dials the target again if its link to the source fails after the standby link | 2 of 4 |
| That, and the source redirects until 500 ms after its last broken link (chosen) | 0 of 10 |
| The source always redirects for the full 2 s while a gateway is silent | Not built. Every move would hold its old address for that long. |

We expected the first change to suffice. It cannot help a gateway whose link broke before it got the
grant, which we take to be the cause of the remaining failures. The second change was not measured alone.

A gateway without a map that cannot reach the source for longer than 500 ms, and never got the grant,
still waits for control.
