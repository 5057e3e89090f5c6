# A log's rotation lost lines

**Found by** an independent tester of the documented limits, a model.

**Symptom.** `service logs --follow` missed 24 to 66 of 60,000 lines.

**Cause.** The relay wrote between the copy and the truncation.

**Fix.** Both lock the file. Neither waits over 500 ms, so a paused agent cannot block an instance.

**Cost.** Two system calls for each write of the relay.

**Test.** `rotation_accounts_for_every_byte_of_a_busy_relay`.
