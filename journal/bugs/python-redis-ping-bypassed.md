# The shared Redis subscriber never noticed a silently dead connection

**Found by:** an independent tester of the libraries, a model.

**How it showed:** No later message arrived, and no error was raised.

**Cause:** PING was answered locally, and the pool's health check was dropped.

**Fix:** PING is forwarded. A silent connection is pinged every 2 s, and replaced after ten unanswered pings.

**Cost:** One PING every few seconds.

**Test:** `test_ping_reaches_the_broker` in `tests/test_python_subscriptions.py`.
