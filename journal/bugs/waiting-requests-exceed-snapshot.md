# One client's waiting requests made a service unmovable, so that SIGTERM destroyed its state

**Found by:** an independent tester of overload and hostile clients, a model.

**How it showed:** 270 long polls with bodies of 1 MB failed every snapshot, in Node, Python and ASGI.

**Cause:** Each library returns such requests whole in one frame of at most 256 MiB, and nothing bounded them.

**Fix:** The sidecar counts unanswered requests. Above 256 MiB they refuse a move with that cause. A forced move
answers the largest with status 503 until 64 MiB remain. A limit at their admission was rejected, because it would
refuse concurrent uploads without any move.

**Cost:** A forced move may answer a large request with 503.

**Test:** `test_forced_move_answers_the_largest_waiting_requests_with_503` in `tests/test_sidecar_limits.py`.
