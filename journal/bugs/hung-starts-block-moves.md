# Other services' hung starts cost a terminating holder its state

Found by an independent tester of the control plane, a model. With 60 matches that never became ready, no move was admitted.

**Cause.** First instances took every arrival slot, each for 30 s.

**Fix.** One that has been starting for 3 s delays only other first instances. A terminating holder that has waited 5 s for a
budget displaces a move whose target is not ready.

**Cost.** A displaced move loses one of its attempts.

**Test.** `hung_first_instances_delay_no_move` and `hung_targets_do_not_outlast_a_terminating_holder`.
