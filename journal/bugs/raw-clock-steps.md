# A move stepped `CLOCK_MONOTONIC_RAW`

**Finder.** An independent tester, a model.

**Symptom.** The clock went back by 1.8 s, the difference of the two hosts' NTP corrections since their boots.

**Cause.** A time namespace has one offset for the monotonic and the raw clock.

| option | result |
|---|---|
| Choose the offset so that neither clock goes back | The monotonic clock of every server would jump ahead by seconds or minutes, and fire its timeouts. |
| Stop each `clock_gettime` in the tracer | The vDSO makes no system call. |
| **Redirect the vDSO's `clock_gettime` to a stub with a second offset** | Other clocks pay two jumps and a comparison. Later moves only change the offset. |

The stub is installed only if the hosts differ by 1 ms or more; less becomes part of the pause. A direct system call, and a program that is executed after the move, see the target's raw clock.

**Test.** `memory::raw_clock_continues_from_a_host_with_another_skew` in `crates/splice-image/tests/images`. One machine has one skew, so the test edits the source's.
