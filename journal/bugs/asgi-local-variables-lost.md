# An ASGI move lost four kinds of local variable without a refusal

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A UUID that a helper formatted changed, a nested object and a send loop's object restarted, and a
name that resembled a token was rewritten in other data.

**Cause:** The checks saw one function and one level of attributes, and took any differing token for a regenerated
one.

**Fix:** They follow a direct call of a formatting function and the objects that a constructor creates, and watch a
send loop's private objects. A string that is in the snapshot is never taken as regenerated.

**Cost:** More refusals.

**Test:** `test_loss_refuses_the_move` in `tests/test_asgi_identity.py`.
