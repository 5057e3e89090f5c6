# One symmetric `Attach` for moves, readdresses and broken links

## Problem

After a release, both ends must restart their logs on another link. Every message exchanged before
data flows again is inside the stall.

## Options

Counted in one-way trips from the freeze until upstream data reaches the target's service code:

| design | trips |
|---|---|
| Gateway learns of the release, asks the target for its position, then resends | 6 |
| Target announces its position on the standby link, gateway resends | 5 |
| Each side resends from its last acknowledged position at once; receivers drop duplicates | 4 |

Chose the last: checkpoint, `Staged`, `Released`, data. That is the floor of two round trips for a
design in which the source decides. The price is resending frames that the peer already has. The
source acknowledges right before `Released`, so upstream there are none; downstream there are at
most 32 KiB a link, the acknowledgement threshold.

The gateway's `Attach` doubles as evidence of release, since a gateway sends it only to the instance
it knows to be the holder. No separate relay message is needed.

## Departures from the first design

- **The instance assigns tunnel ids**, from a counter in the checkpoint. With ids drawn by the
  gateway, a delayed "create" could recreate an expired tunnel at position 0, and the gateway would
  replay its log into it. Only timeouts prevented that, and no promise may rest on one.
- **Every data frame carries its offset**, not only the first after a resume. Frames are stored
  encoded, so marking one on resend would mean rewriting the log. The varint costs 1 to 4 bytes.
- **A frozen source discards input** instead of buffering it. Buffering needs memory that no credit
  covers (datagrams, opens). The cost is one `Resend` round trip after an abort, which is rare.

## Mistake

The first version never set the gateway's send cursor for a newly created tunnel, so nothing flowed
until the first reconnect. Half of the first tests failed on it; the half that moved first passed.
