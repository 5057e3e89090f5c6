# A shutdown abandons a target that would be ready in time

Found by an independent tester of the shutdown fixes, a model. The holder had started at once, its target needed 20 s, and the state was lost.
Release 0.3.0 moved that service.

**Cause.** The [retry after a hung start](bug-shutdown-waits-for-hung-target.md) must begin after 19 s, when control cannot tell a hung target from a slow one.

**Open.** A move has one target at a time, and the holder may not wait beyond `termination_timeout`. The retry stays, because it saves
every service whose first target needs over 24 s or never starts, and loses only those in a range of about 5 s.

**Test.** `tests/known_bugs/scripts/shutdown_abandons_slow_target.py`, which is expected to fail.
