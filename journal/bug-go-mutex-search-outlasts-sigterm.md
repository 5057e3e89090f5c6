# The search for Go mutexes outlasted the pause, so SIGTERM lost the state

**Found by** an independent tester of the last fixes, a model.

**Symptom.** Beside a hung handler, eight variables reached a table of 500,000 players. Each attempt timed out. Release
0.3.0 moves it.

**Cause.** The search had its limit for each variable.

**Fix.** All variables share one limit. Above it, the clients are reset and the state moves.

**Cost.** More programs reach the limit.

**Test.** The `two-tables` case of `test_indirectly_reached_mutex_resets_all`.
