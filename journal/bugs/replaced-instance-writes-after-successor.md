# A replaced server's write reached the database after its successor's

Found by an independent tester, a model.

**Symptom.** The carrying gateway was paused for 2 s, and the server crashed. The next server confirmed `balance = 3` through another gateway. The first gateway
then delivered the old `SET balance 2`.

**Cause.** An instance's exit confirms a fence without any gateway. That is right for clients' input, but says nothing about output that a gateway still holds.

**Fix.** The map keeps an *outbound fence* after such an exit. Until it ends, the service's view lists no outbound gateway, so `connect` to a listed destination waits.
A sidecar of release 0.5.0 obeys that too. It ends once each gateway has applied the version or has been silent for 10 s, and after 10 s at the latest.
By then a gateway has discarded the old link, because it checks `timeouts.link_ms` (6 s) before it reads.

| option | result |
|---|---|
| The whole takeover waits for the gateways | Not built. One dead gateway would keep every crashed service down for 300 s, also those without a database. |
| Only `connect` waits, without a bound | Not built. The same 300 s for each service with a database. |
| Wait only for gateways that have reported a session | Unsound. A session may be younger than the last heartbeat. |
| The old sidecar delays its exit | It does not cover SIGKILL. |

**Cost.** One more commit for each restart of a service with a list, and up to 10 s before its first listed connection if a gateway has just fallen silent.

**Not covered.** A `timeouts.link_ms` above 10 s. Bytes that a gateway had already taken from the link for a slow destination, if it then pauses for over 10 s.
The failover to a replica, whose sessions exist before its promotion.

**Test.** `successor_gets_no_outbound_gateway_while_one_may_relay_the_exited_holder`.
