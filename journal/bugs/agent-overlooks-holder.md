# An agent without its data overlooked a live holder

**Found by** an independent tester of the documented limits, and by one of the operator's tools, each, a model.

**Symptom.** If the launcher had closed its descriptors, the holder was ended and its state lost. A holder that was
adopted from another data directory was left behind by `--stop-instances`.

**Cause.** Only the record and the marker identified a process, and an adoption wrote no record.

**Fix.** The launch file in the environment is a third source, and each adopted process is recorded. A recorded process
that has exited is never replaced by one of its descendants.

**Cost.** A starting agent reads each process's environment.

**Test.** `process_without_a_marker_is_found_and_recorded_in_another_directory`.
