# A hold that `handle_freeze` took in a forced drain blocked the next checkpoint, in Python and TypeScript

**Found by:** an independent tester of the latest fixes, a model, by reading a test that had lost its hook.

**How it showed:** With the hook back in that test, the checkpoint waited for the whole hold, while input was withheld.

**Cause:** Only the pause ended such a hold, and a checkpoint may precede the pause.

**Fix:** The drain gives the holds of its hook 40% of the freeze timeout, as the pause would, and then ends them.

**Cost:** The drain can last that much longer.

**Tests:** "a forced drain withholds new input, and its pause ends a young hold" in `sdk/typescript/test/awaited-work.test.ts`, in its original form, and `test_hold_of_an_early_freeze_hook_does_not_block_a_checkpoint` in `tests/test_python_handover.py`. "a complete forced move answers a message from just before its drain", and its twin for after, restore the coverage of a whole move.
