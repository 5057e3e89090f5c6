# A Go move dropped the fields beside an embedded `time.Time`

**Found by** an independent tester of the libraries, a model.

**Symptom.** A bid of 500 was 0 after a move.

**Cause.** A promoted or incomplete `GobEncode` or `MarshalBinary` was taken for the whole value's encoding.

**Fix.** A value moves field by field if its own encoding changes it. A method that is promoted from one of several fields
never counts. In the same decoder, a field that a new revision adds now keeps its initial value instead of becoming nil.

**Rejected or failed.** Always moving the fields if possible. An independent tester of that fix, a model, showed that it
lost the views and indexes that an `UnmarshalBinary` rebuilds.

**Cost.** Such a state cannot move back to the library of 0.3.0; that move aborts.

**Test.** `internal/value/marshalers_test.go`.
