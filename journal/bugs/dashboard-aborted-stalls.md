# The dashboard omitted the stalls of aborted moves

Found by an independent tester of the dashboard, a model. It showed a maximum of 1.54 ms after a stall of 1,001 ms.

**Cause.** Only a release reported the source's freeze, and gateways measure only the switch to a target.

**Fix.** An abort reports the freeze too. The move keeps the longest, and the page charts and lists it.

**Cost.** One more field in a move's record.

**Test.** `test_dashboard_shows_the_stall_of_an_aborted_move`.
