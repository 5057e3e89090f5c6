# The flows of finished matches filled a gateway

**Problem.** A flow stays with its service until its client is silent, and counted against `udp.max_flows` for that long. Each new service began with
a fresh share of that limit. So a forger who left 16,384 flows in each match, and repeated each once a minute, filled a gateway after 13 matches with 3,300 datagrams a second.
All ports then refused new players.

No gateway can remember unboundedly many clients in bounded memory, so one of three things must give: the bound, the exclusion of former players, or the admission
of new ones. The options were compared by reasoning.

| option | result |
|---|---|
| Evict unconfirmed former flows | A real client that was still connecting, or that gets no replies, reaches the next match. A forger confirms blindly, so the gateway still fills. |
| Evict from the largest former service | The real players of an attacked match reach the next one. |
| Only a second limit for former flows | It moves the problem by a constant, at about 300 bytes for each flow. |
| Close a port that has too many former flows | Other ports are safe, but 300 datagrams a second keep that one closed. |
| **A second limit, and fingerprints beyond it** | No former player gets in. An attacked address refuses 0.4% of new clients for each 16,384 forged ones, and no other address is affected. |

**A summary is an entry of the flow table,** with a client address that no flow can have. So it keeps its socket open, expires, and moves in upgrades and evacuations
with no code of its own. It has two roaring bitmaps of 22-bit fingerprints, one for each idle timeout. A sparse one takes 2 bytes for each client, and a full one 512 KiB.
A Bloom filter would need its size in advance, and an ordinary match has ten players. Two summaries of one address are not merged: both are searched, and each expires.

**What remains.** Refusing half of an address's new clients takes 2.1 million forged flows, 128 matches' worth, and 35,000 datagrams a second to keep them.
Two clients with one fingerprint renew only one record in the map. If summaries alone fill the second limit again, which takes 200,000 public addresses,
further former flows count against `udp.max_flows`.

**Tests.** `udp/tests.rs` in `splice-gateway-core`, and `test_former_players_fill_no_gateway_and_stay_out_after_an_upgrade`.
