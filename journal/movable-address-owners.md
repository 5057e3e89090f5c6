# One owner for each movable address

**Problem.** Control knew addresses only from heartbeats. After a reboot an address was on no machine, and after a target's crash in its hook it was on two, both for good.
The risk of any cure is larger than the bug: `add` on one machine resets the clients of another, and `remove` on the machine to which the network routes is an outage.

## Rules

The map has an owner and a phase for each group and address. The owner only says who brings a lost address back. No hook follows from it alone.

- **`add` for a lost address.** The owner first commits `Unrouted`. Each other live gateway of the group must then deny the address in a heartbeat whose `applied_version` has that commit,
  and none may be silent without a confirmed exit. Gateways of 0.5.0 send both fields, so they count as evidence without knowing of owners.
- **A duplicate.** A holder that has had no connection on it for 3 s commits `Yielded`. The other commits `Routing`, runs `add`, and commits `Routed`. Only then does the first run `remove`.
  The commit that orders a hook fails if the previous step is over 5 s old by the leader's clock, and a gateway discards an order that is over 3 s old by its own.
- **Who has the address wins over the record.** A sole holder becomes the owner, so an operator's `add` on a spare works as before. A new owner runs `add` again.
- A failed read of the machine's addresses is no heartbeat entry, in place of an empty list.

## Options

| option | verdict |
|---|---|
| The owner runs `add`, and everyone else `remove` | Wrong. A target that crashed before its hook is the owner, while the source has new clients. A target whose hook assigned the address and failed to route it would cause an outage. |
| The claim must commit before the target's hook | Not taken. An evacuation is promised to continue without a quorum, and no rule relies on the claim. The target waits 2 s for it. |
| A file of owned addresses on each gateway | It needs no quorum at boot, but cannot know that an operator has given the address to a spare. |
| Control gives a lost machine's address to a spare | Silence is no proof that the machine has stopped serving. |
| The source persists that the target has confirmed its hook | A source that restarts much later would run `remove` on old evidence. A resumed source reports an unknown outcome instead. |

**Wrong guess.** At first a sole holder became `Settled` without a hook. The simulation (`movable_ips.rs`, 200 seeds) failed at seed 29 with the address on one machine and its route at another,
as when a target routes the address to itself and reboots. Now every change of owner and every end of a contest runs `add`, and a source whose offer has an unknown outcome claims its addresses.

## Costs and limits

- Each gateway with movable addresses makes one linearizable read a second. An evacuation without a quorum takes 2 s longer.
- An address that an operator deletes by hand comes back. `add` runs more often, so a hook that is not idempotent shows sooner.
- A rebooted owner waits while another gateway of its group is silent. `status` names that gateway.
- A client that reaches a yielding gateway between its last report and the other's `add` is reset. Connections shorter than a second may not be seen.
- A duplicate with a gateway of 0.5.0 still needs an operator. A restore does not bring the records back: holders report them again.
