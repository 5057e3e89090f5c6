# A forced Go move interrupted handlers that were about to finish

**Found by** an independent tester of the libraries, a model.

**Symptom.** Clients with handlers of 700 ms were reset, although a plain move kept them.

**Cause.** Handlers kept starting until the pause, which interrupts all work after 500 ms.

**Fix.** If young work remains at the end of a forced drain, no handler starts until that work has ended or is 5 s old.

**Cost.** Such a move stalls clients for the rest of the longest young handler.

**Test.** `test_forced_move_interrupts_no_young_handler`.
