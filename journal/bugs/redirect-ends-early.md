# A source stopped redirecting while a gateway without control still had clients

The first [fix](gateway-misses-redirect.md) left three cases, which its author, a model, listed: an outage of over 25 s, a source that got
SIGTERM, and a full host or pool. The test for these found a fourth.

| cause | fix |
|---|---|
| The extension had to end before the agent's `retire_timeout_ms`. | It lasts for the gateway's tunnel timeout, and control tells the agent to wait. |
| SIGTERM disabled it. | It lasts until the termination timeout. |
| Control ended it whenever capacity was low. | It does so only if a move, replica or first instance is waiting. |
| The source took the close of a redirected link as proof that the gateway had read the redirect. After 6 s of a one-way outage, the gateway closes that link for its timeout. | A close counts only if the gateway has answered `Prepare`. |
| The close of a link that had carried one redirect also ended the later ones. An independent tester of clients, a model, found it with a readdress and then a move. | That answer must concern the latest holder. |

A slow gateway can read `Prepare` and `Released` at once, and then answers neither. So that this extends nothing, control's
confirmation of the route now says whether every gateway has it, or only the live ones.

**Rejected.** An acknowledgement of `Released`: a gateway closes the link without flushing it, and older ones would send none.

**Cost.** After a gateway's death, a source's process and address can outlast its move by 60 s, and a host's shutdown can take the whole
termination timeout.

**Not fixed here.** The redirect cannot outlast a process that must exit. It also yields its address to a waiting launch, because a dead gateway, which
looks the same, would otherwise hold up a takeover for a minute. Waiting for the gateway was tried: it kept standbys and targets from starting, and lost state.
Only the source or control could tell the gateway the new address, so the choice was between that gateway's clients and the whole service
([its peers](../peer-routes.md) now cover that).

**Tests.** `test_source_redirects_after_its_retire_timeout_or_sigterm`, `released_source_redirects_a_gateway_with_clients_until_its_tunnel_timeout`,
`redirect_that_a_gateway_has_read_does_not_end_a_later_one` and `extended_redirect_keeps_one_of_the_last_addresses_until_a_launch_waits`.

**Considered for release 0.5.0.** The gateway could ask its peers for the route. Gateways share only the unauthenticated UDP socket for forwarded QUIC packets, so that needs
a new authenticated channel, and control's signature on each route, or one gateway could misdirect another's clients. It was not built.
