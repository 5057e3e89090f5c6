# A rollback to 0.4.0 reset a silent QUIC client

A client that had answered nothing since a transfer still had IDs of an exited process, or of another gateway. Release 0.4.0 does not read the
list of such IDs, and answered its next packet with a stateless reset.

| option | result |
|---|---|
| List a fictitious predecessor for each process index in those IDs | Not built. It fails if a running predecessor has that index, and for an ID of an evacuated gateway that is still in the group. |
| Close those clients before the rollback | Not built. It is the same loss with another error code. |
| Send a message that 0.4.0 cannot read while such an ID exists (chosen) | The rollback fails before its commit, and the running gateway logs the cause. It covers upgrades and evacuations. |

A client could block every rollback by acknowledging packets without retiring its IDs, which RFC 9000 forbids. So the refusal ends two idle timeouts after the last import.

Reading 0.4.0's forwarding showed a second bug. A predecessor returns the packets of a connection that it has passed on, and 0.4.0 forwards
a returned packet again. So one late packet looped between both processes until the predecessor exited. A predecessor now returns packets only
within 2 s of a request for QUIC tunnels, which 0.4.0 never sends.

`tests/test_quic_transfer.py` has a test for each, which fails without its fix.
