# One half-closed client blocked an evacuation to a target with a stateful firewall

Found by an independent tester of evacuations, a model. The target had the common rule `ct state invalid drop`, and refused each batch with such a client.

**Cause.** The import replayed the client's FIN as the flow's first segment. conntrack picks a flow up only from a plain acknowledgement.

**Fix.** The import sends the acknowledgement first, and the FIN in a second segment.

**Cost.** One more write for each half-closed connection.

**Test.** `test_half_closed_connection_passes_a_stateful_firewall`.
