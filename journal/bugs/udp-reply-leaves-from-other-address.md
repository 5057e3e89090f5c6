# An unmodified UDP server's reply left from another address than the client had dialled

Found by an independent tester, a model.

**Symptom.** A client used one socket for two ports, or for two gateways. Half of the replies came from the other address.

**Cause.** The server saw one source address for both flows, and its replies took the flow that had sent last.

**Fix.** A new flow gets another source port if the client's other flow has another public port. It also does if that flow has another public IP, and has sent a datagram
in the last second that the server has not answered. Otherwise the client has changed its gateway, and keeps its address.

**The conflict.** A reply names only the client's address, so no rule gives both one player and exact replies. Splitting flows later, at their first overlap, was rejected:
one late datagram through the old gateway would change an established player's address. So two flows that began one after the other still share their replies, and a player who
changes its gateway's IP while its last datagram is unanswered appears with a new port.

**Test.** `test_reply_leaves_from_the_port_that_the_client_has_dialled` and `client_gets_another_port_only_for_a_concurrent_public_address`.
