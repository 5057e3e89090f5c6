# A precautionary spare target lost a service in a shutdown without a fault

Found by an independent tester of the shutdown fixes, a model. A program needed 17 s of a resource that hosts share. Its spare competed with the
target, and both missed the deadline. Another spare took the slot that a second holder needed. Release 0.3.0 moved these services.

**Cause.** A [spare target](shutdown-abandons-slow-target.md) started when one last start fitted, even if the target was on schedule.

**Fix.** The precaution is deleted. A spare starts only for a target that is much slower than its holder was.

**Cost.** A hung target again loses a program that needs over 10 s, or whose holder started under release 0.3.0, as in that release
(`tests/known_bugs/scripts/hung_target_loses_slow_program.py`). The cases that demanded the precaution are deleted with it: starts of 12 and 19 s in
`hung_target_of_a_terminating_holder_is_replaced_in_time`, and of 9 s in `host_on_which_every_start_hangs_loses_no_terminating_holder`.

**Test.** `target_that_starts_as_slowly_as_its_holder_gets_no_spare`.

**Since release 0.5.0** a shutdown is [an evacuation with a deadline](../shutdown-deadline.md), which fixes the open case. Its script became an ordinary test.
