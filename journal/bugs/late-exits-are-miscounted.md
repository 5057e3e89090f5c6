# One service's exits reversed a finished rollout on all services

Found by an independent tester, a model. Two exits of one service, or one failover that no client noticed, moved every service back.

**Cause.** `count_exit` counted exits, where the manual says services. A failover called it twice.

**Fix.** It counts distinct services, and each exit once. An operation with only one service still halts at its second exit, because
it can have no other evidence. `exits_after_a_rollout_reverse_it_unless_they_are_rare` asserted the bug by killing one service
repeatedly. It now kills different ones, with the same limits.

**Cost.** A build that crashes on only one of several services stays deployed there. `status` lists the crash loop.

**Test.** `crash_loop_of_one_service_reverses_no_rollout` and `one_failover_reverses_no_rollout`, in `failed_builds/late_faults.rs` of `splice-map`.
