# A move of 64 or more Go clients with busy workers lost their requests

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** With 70 clients, each with a reader and a worker goroutine, a plain move skipped a reply of every one.

**Cause.** A regression of the fix that shortened the pause: a function with 64 goroutines, none idle at the drain's
dump, was taken for a loop around `time.Sleep` and never checked.

**Fix.** That guess now only decides whether the pause waits. The target verifies that such goroutines are not idle
after their restart either, and otherwise refuses the move. A worker is also seen idle before the first connection's
first `Read`, so the pause waits for it.

**Cost.** None measured: 4,000 clients with a writer and a heartbeat each were frozen for 203 ms, against 269 ms before,
in one run each on a loaded machine.

**Test.** `test_busy_workers_of_many_clients_refuse_moves`.
