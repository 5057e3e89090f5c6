# When a UDP port passes to its next owner

**Problem.** Release 0.5.0 gave a port to its next owner as soon as the last one was fenced, and kept out only the players that the map had records of.
Testers made a player reach the next match in five ways: a crash within 0.25 s of its first datagram, an outage of control, a partition, a restore, and an outage of
its gateway that outlasted the record. In each, the map lacked a record and nothing knew that.

**The rule.** Each loss of a UDP address is an *owner change* in the map, which lists the gateways that have not *accounted* for it. A gateway accounts once its workers
have applied the loss and control has committed every change that was queued then. It admits no flow there before that. The other gateways wait for it too, but at most for a
*quarantine*: 5 s and one idle timeout from the last owner's fence, in which each sender becomes a former flow. A gateway that has lost knowledge accounts only after
it has listened for an idle timeout itself.

The options were compared by reasoning.

| option | result |
|---|---|
| Relay a flow only after its record is committed | Exact, but no player could join without a quorum, and each join would take a commit. |
| A quarantine after every crash | The first plan. Each port would be unusable for 60 s after any crash, and the next match's players would be locked out, although nearly all flows are recorded. |
| Wait for the gateway without a limit | One dead machine would stop all matches until an operator acts. |
| Journal each flow on the gateway's disk | It needs a sync before the first datagram, or it fails in a power loss. A stalled disk would stall the worker. |
| **Accounts, a quarantine, and a mark for each port in `/dev/shm`** | A worker sets the mark before it relays a new flow, and the report's commit clears it. So a restarted process knows exactly which ports are uncertain. Missing marks mean all ports. |

**Details that the first design lacked.**

- A sender must not become a former flow in the ordinary wait of half a second, or the next match's early players would be locked out. Hence the 5 s.
- The quarantine starts at the fence, because a gateway that is cut off can give the last owner new players until then.
- An expired gateway holds up only itself, or it would delay every port for good. The change stays in the map for its return.
- An evacuated gateway is [exempt](bugs/udp-evacuated-gateway-delays-ports.md), and admits no flow until control has committed the end of that.
- A wildcard URL's change exempts the IPs that other services have had all along.
- A lease does not run while the gateway that last reported its public IP is silent. Keying that by IP, not by incarnation, covers evacuations and shared addresses.
- A restore takes the backup's records and starts a new *record epoch*. Gateways report all flows again, marks of another epoch count as missing, and each address
  whose owner differs from the backup's gets an owner change.
- A gateway of release 0.5.0 sends no account, so it is not waited for.

**Cost.** A port passes on after one more report interval and two commits. With a gateway down it takes 65 s, unless that returns sooner.
Every gateway commits one report for each interval that has a loss. The cost at a fleet's size was not measured. The map's format and the gateway's view have new fields.

**What remains.** A player that only a dead or cut-off gateway has heard, and that turns to another gateway after the quarantine, cannot be told from a new one.
Nor can a player whose address changes. A port that had another owner only between a backup and the disaster gets no owner change.

**Tests.** `udp_owner_simulation.rs` in `splice-map` runs the map and the real flow tables under each fault. `SPLICE_SEED_COUNT` sets its seeds, and 60 pass.
Five of its six cases fail without the quarantine, two without the marks, and one without the record epoch. It does not notice a lease that runs on, which has its own test.
