# A connection could not return to a machine with a stateful firewall

**Symptom.** A gateway whose firewall drops conntrack's invalid packets refused a busy connection that it had passed on since its last boot:
"a firewall or reverse-path filter drops TCP".

**Cause.** The source discards a socket without a packet, so its conntrack entry stays established for five days, with the old sequence numbers.
The segments of the returning connection were outside that window.

**Fix.** The target's helper deletes the entry of each flow before it imports the socket. Conntrack then picks the connection up, as on a machine that has never seen it.
Deleting at the source instead would miss a source that crashes, and a late segment could create the entry again. `nf_conntrack_tcp_be_liberal` would weaken the operator's firewall.

**Test.** `test_connection_returns_through_a_firewall_with_the_privileges_of_the_shipped_unit`. It is also the first to run the helper without root, which needed no change.
