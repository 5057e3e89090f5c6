# A forced Go move dropped a timer without a reset, and an expired timer of `HandleActivate` hid a lost one

**Found by** an independent tester of the clients and libraries, a model, and the fixer of its finds, a model.

**Symptom.** After `--force` or SIGTERM a round never ended, and its clients stayed connected. A plain move did the same
if `HandleActivate` had once set a timer with the same functions.

**Cause.** A timer's loss named no streams. The exemption of `HandleActivate` was a count, which outlived its timer.

**Fix.** A lost timer resets all connections, as it may change the shared state. One that has captured only an
interrupted connection is left out, so a hung handler's idle timeout resets nobody else. The original timers of
`HandleActivate` are known by address. A later one with the same functions refuses the move if it has captured a
connection and the original has not. Any other must exist after the target's `HandleActivate`, or all connections are reset.

**Rejected or failed.** Exempting only the originals would refuse every move of a timer that sets itself again. A timer
records no creator, so a handler's timer with the same functions looks like that one: if the target's `HandleActivate`
sets them, they run at its time. Finding the captured connection by the closure's layout alone failed when two layouts
had the same field names, so the first two words are the fallback.

**Cost.** Such a forced move resets all clients. So does a plain move whose target's `HandleActivate` omits a replaced timer.

**Test.** The `round` rows and the timer tests of tests/test_go_unfinished_work.py.
