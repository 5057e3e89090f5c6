# A program that could not start was never failed, so its kept copy was not used

Found by an independent tester, a model. A crashed service stayed down, and a host's shutdown lost a healthy one.

**Cause.** Only a trial failed a program, and a trial begins at the activation.

**Fix.** A canary that cannot start or restore the state fails its program. So does one that dies at its activation, whose source now resumes:
the first version of this fix missed that. Any other abort does not, because a veto says nothing about it.
Without any operation, a restart or departure whose untried program has failed to start prefers a kept copy next. That start is not withheld: a
database that is down would otherwise keep the service down for good on hosts without a copy.

**Cost.** One field in format version 6.

**Test.** `program_whose_canary_cannot_start_is_failed` and `automatic_start_prefers_a_kept_copy_to_a_program_that_has_just_failed_to_start`,
in `failed_builds/withheld_starts.rs` of `splice-map`. `test_undeclared_program_restarts_and_moves_with_its_kept_files`, in `tests/test_failed_programs.py`.

**The first fix went too far.** It also blamed a program whose canary had a new revision. A second tester's wrong variable then refused every move of a good program's services,
and a host's shutdown lost their state. `program_whose_canary_cannot_start_with_a_new_revision_still_restarts_a_service` shows that.
