# A gateway that was cut off from control lost its clients if it missed a redirect of 2 s

An independent tester of the known limits, a model, blocked such a gateway's link for 2 s across a move. Its clients were reset a minute later.

**Cause.** The redirect ended once the gateways that control heard had the route.

**Fix.** The old address redirects for up to 25 s more while a gateway with streams has not read the redirect. Control finishes the
move at once, so that a dead gateway delays no operation. It ends the extension when every registered gateway has the route, or when
the host or pool is nearly full.

**Rejected.** Aborting the move: a dead gateway would block every move for a minute.

**Cost.** After a gateway's death, a source's process and address can outlast its move by 25 s, and `is_source_freed` is then false.
A longer outage, or a source that got SIGTERM, still costs that gateway's clients.

**Test.** `test_gateway_follows_a_move_in_a_link_outage_and_a_promotion`.
