# A rollout deleted the new attributes of Starlette's `State`

**Found by** an independent tester, a model.

**Symptom.** Each endpoint that read one closed its client.

**Cause.** The dict in which `State`, or a pydantic model with extras, keeps its attributes was replaced as a whole.

**Fix.** It is merged.

**Cost.** None.

**Test.** `test_state_keeps_the_attributes_of_a_newer_program`.
