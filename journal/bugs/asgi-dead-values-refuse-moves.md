# A connection's value that could have no further effect refused every ASGI move

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** Moves were refused, and SIGTERM closed the clients, for a context variable that each message sets before use, for `task = None` that later had a finished task, and for `last = 0.0` that later had a timestamp. Release 0.3.0 moved these programs.

**Cause:** The target compared every context variable, and the truth value or class of every reassigned local variable.

**Fix:** The source omits a context variable that every path from the `receive` sets before an await or a read, a finished task that the code only cancels or asks for `done()`, and a timestamp that is only used as `now - last < LIMIT` and is older than `LIMIT`. A younger timestamp still refuses, because its reset would lift a cooldown. Exempting all timestamps was rejected for that reason.

**Cost:** None measured. Other forms of these idioms are still refused by name.

**Test:** `test_value_without_further_effect_moves` and `test_value_with_further_effect_refuses_the_move` in `tests/test_asgi_connection_values.py`. The older case `is_muted.set(True)` required a refusal for a variable that nothing read. It now reads the variable first.
