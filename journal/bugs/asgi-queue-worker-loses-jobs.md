# An ASGI move lost the job of a worker that sent nothing itself

**Found by:** an independent tester of the libraries, a model.

**How it showed:** One BLPOP job was lost in each move.

**Cause:** Only tasks with output were checked for feeds.

**Fix:** Every task is. One that sleeps with an awaited value in a live variable holds the move too.

**Cost:** Such a worker refuses moves, unless it uses `context.call` or `ignored_feeds` names it.

**Test:** `test_worker_with_a_feed_refuses_the_move_although_it_sends_nothing` in `tests/test_asgi_tasks.py`.
