# A gateway that missed the announcements of a reused address stalled for 15 s more

Found by an independent tester of the core, a model. Its link was down for 2.4 s during a move.

**Cause.** The agent announced an address only for 550 ms, and the gateway's kernel kept the former owner's MAC address.

**Fix.** The announcements continue for 45 s, with gaps that grow to 5 s.

**Cost.** 19 broadcasts for each new address instead of 3.

**Test.** `neighbor_that_misses_the_first_announcements_gets_a_later_one`.
