# Finishing a move whose source is lost

## Problem

In the fleet's fault run a host was destroyed after some of its services had released. Their new
holders served at once, but the storm took 33.6 s, because each such move waited 30 s for a report of
its source's exit. With the agent killed on one machine, the wait was 30,015 ms.

## Options

| option | outcome |
|---|---|
| Finish when the host is marked silent, after 3 s | Not built. An agent restart would end moves whose source is about to exit in order. |
| Finish when source and agent have both been silent for as long as a takeover takes, 6 s (chosen) | The test, with timeouts of 1.5 s, takes 3.1 s in all. |
| Also free the address | Rejected. A cut-off host may still answer for it, and the next instance there would be unreachable. |

No promise depends on this timeout. The source gave the service up at its release, and its address
stays allocated until its agent confirms the removal or the host is removed.
