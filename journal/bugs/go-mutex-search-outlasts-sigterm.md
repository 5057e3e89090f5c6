# The search for Go mutexes outlasted the pause, so SIGTERM lost the state

**Found by** an independent tester of the last fixes, a model.

**Symptom.** Beside a hung handler, eight variables reached a table of 500,000 players. Each attempt timed out. Release
0.3.0 moves it.

**Cause.** The search had its limit for each variable.

**Fix.** All variables share one limit. Above it, the clients are reset and the state moves.

**Cost.** More programs reach the limit.

**Test.** The `two-tables` case of `test_indirectly_reached_mutex_resets_all`.

**Open.** The variables after the limit are not searched, so their mutexes are not held during the snapshot. With two variables that reach 300,000 players, a further
independent tester, a model, saw half of a busy handler's change in 6 of 6 forced moves, against 2 of 8 before and 4 of 4 in release 0.3.0. The fix stays, because losing
the whole state is worse. That case has no test of its own. A small limit for each remaining variable was not tried. On a loaded machine, the search can still time out an attempt.
