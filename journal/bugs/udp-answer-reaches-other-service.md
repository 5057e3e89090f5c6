# The answer to a moved server's datagram reached another service

Found by an independent tester, a model.

**Symptom.** Two servers on one host had the same private UDP port. One sent a request and moved. The other then sent its first datagram, and got the first one's answer.

**Cause.** The host's socket preferred the port of the server's socket, so the next service got exactly the released one.

**Fix.** The host's socket has a random port. A filter by peer alone would not do, because both servers use the same master server.

**Cost.** A peer sees another source port than the one that the server has bound, as behind a NAT.

**Test.** `test_only_a_peer_reaches_a_udp_socket_and_not_at_its_private_port`. `test_chosen_source_address_is_kept` asserted the old port, and now checks the IP.
