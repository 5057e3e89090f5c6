# A replica changes its address

## Problem

A policy with `--mode readdress` changed the holder's address in every interval, and [never the replica's](bugs/policy-keeps-replica-address.md).
Whoever had learned that address could make the holder drop its replica, or wait for it to become the holder's.

## Options

| option | result |
|---|---|
| Release the replica, and start another | Tried earlier. It [lost state](bugs/policy-releases-irreplaceable-replica.md). |
| Start the next replica first | Not built. Control can promote only one replica, so the state exists once until the new one has a checkpoint. |
| Replicate to both for a while | Not built. It needs a second stream, and copies the whole state in every interval. |
| A second address, and a new connection that starts at a checkpoint | Not built. Checkpoints are pipelined, so output would wait for the pipeline to empty. |
| A second address, and a new connection that continues the byte stream | Chosen. It adds no round trip, sends nothing again, and needs no new record. |

## Steps

The replica keeps its epoch and link secret, so the gate, the queries and the checkpoints do not notice the change.

1. When the policy's readdress has freed the holder's old address, control adds an address to the replica.
2. The replica listens on both, and reports that. Control then names the new one to the holder, and for a promotion.
3. The holder dials it. The replica writes the offset at which it has left the old connection, and continues on the new one. The holder reads up to that offset, and then does the same.
4. The holder moves its probes. The replica then stops listening on the old address, and control removes that.

A replica that is promoted between steps 1 and 4 keeps the address in its route, and gives up the other one. A failure before the replica accepts the connection costs nothing:
a failed bind ends the change, and a failed dial is repeated. A later failure is an ordinary broken connection, and costs the replica.

**Wrong guess.** The holder first closed the old connection as soon as it had flushed it. A test on real processes passed, but 13 of 60 simulated seeds dropped the replica, because a close
may discard bytes in flight. The holder now keeps that socket until the next change.

**Limits.** The replica keeps its address for an interval in which its pool has no free one, and while either instance has the library of release 0.4.0.
An operator's own `readdress` changes only the holder's address.

## Checks

- A property test switches a channel at random bytes, with refused connections and closes that discard input.
- `splice-sim --replicas --move-faults --replica-readdresses` fails a host at a random step. 500 seeds passed, with 217 failures while a replica had two addresses, and 200 with `--isolated-hosts`.
- `tests/faults/test_replica_addresses.py` checks the host's interfaces under clients of every protocol, and kills the holder four times. We did not measure the clients' latency during a change.
