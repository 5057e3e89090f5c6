# After a restore, gateways no longer forwarded the packets of established QUIC connections

Found by an independent tester of routing and durability, a model. Half of the clients that had changed their port got
no reply.

**Cause.** Connection IDs name the gateway's incarnation, which a restore replaces.

**Fix.** A gateway's record keeps the incarnations that it had in lost clusters, and its peers forward by those too.

**Cost.** None.

**Test.** `gateway_keeps_the_incarnation_of_its_connections_across_restores` and
`id_from_a_lost_control_cluster_still_names_its_gateway`.
