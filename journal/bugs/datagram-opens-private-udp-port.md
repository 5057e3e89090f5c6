# One datagram opened a server's private UDP port on its host

Found by an independent tester, a model.

**Symptom.** After a socket had sent anything, every machine that reached the host could send to it, past gateways and bans. That included a socket on 127.0.0.1.

**Cause.** The host's socket had the wildcard address and the server's port, and relayed every sender's datagram.

**Fix.** It relays only datagrams from IPs to which it has sent: the address-dependent filter of RFC 4787. The port is not compared, because TFTP answers from another.
A socket that has sent a broadcast or multicast takes any sender, on its random port.

**Cost.** A peer that answers from another IP than the one that was dialled is not heard.

**Test.** `test_only_a_peer_reaches_a_udp_socket_and_not_at_its_private_port`.
