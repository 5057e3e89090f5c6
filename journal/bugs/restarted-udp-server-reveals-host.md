# After a restart, a UDP server sent to its players from the host

Found by an independent tester, a model.

**Symptom.** A server that stores its subscribers reached them from the host's own address, outside the gateway's bans and limits.

**Cause.** Only one sidecar remembered former players, and every other address counted as an outbound peer.

**Fix.** If the service has a `udp://` URL, a datagram from the server's port leaves the host only for a resettable destination, or as a DNS query. Those from before the first view wait for it.
The list of TCP destinations would not do: it names whole networks, in which players may be.

**Cost.** A master server must be listed. One that answers already had to be, or it refused every move.

**Test.** `test_peer_without_a_flow_gets_datagrams_of_the_port_only_if_listed`. `test_only_other_peers_get_datagrams_from_the_host` now lists its master server.
