# A standby's Redis subscription overflowed while it waited, and was dead after the move

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Clients got no further message once 32 MiB had been published.

**Cause:** The count of unread bytes kept the messages that the restore had dropped.

**Fix:** The restore recomputes it, and a standby drops its oldest messages. After a takeover it drops them all,
because the last holder has handled them.

**Cost:** None.

**Test:** `test_messages_that_a_standby_has_missed_do_not_overflow_it` in `tests/test_python_subscriptions.py`.
