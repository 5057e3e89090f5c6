# One server's pipes blocked the moves of a whole host

An independent tester, a model, found it. Without root, a move failed with `Operation not permitted`.

**Cause.** All instances have one user. Above `fs.pipe-user-pages-soft`, its new pipes are small, and cannot grow.

**Fix.** `deploy/sysctl.conf` turns that limit off, and the refusal names it.

**Test.** None: the limit is the host's, so a test would disturb all others.
