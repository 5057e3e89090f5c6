# An unmodified UDP server's reply left from another address than the client had dialled

Found by an independent tester, a model.

**Symptom.** A client used one socket for two ports, or for two gateways. Half of the replies came from the other address.

**Cause.** The server saw one source address for both flows, and its replies took the flow that had sent last.

**Fix.** A new flow gets another source port if the client's other flow has another public port. It also does if that flow has another public IP, began
in the last second, and has never had a reply. Otherwise the client has changed its gateway, and keeps its address.

**The conflict.** A reply names only the client's address, so no rule gives both one player and exact replies. Splitting flows later, at their first overlap, was rejected:
one late datagram through the old gateway would change an established player's address. So two flows that began one after the other still share their replies.

**A wrong first fix.** It split the flows whenever the player's last datagram was unanswered, which we took for rare. With 60 inputs and 20 updates a second it is the usual state:
13 of the tester's 20 players lost their address when they changed their gateway.

**Test.** `test_reply_leaves_from_the_port_that_the_client_has_dialled` and `client_gets_another_port_only_for_a_concurrent_public_address`.
