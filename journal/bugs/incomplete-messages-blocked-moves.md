# Incomplete messages of clients kept a service from moving

Found by an independent tester of the known limits, a model. With 180 nearly complete messages of 1 MB on a link of 1
Gbit/s, every attempt reached the freeze timeout.

**Cause.** The `Streams` record carried that input in the pause.

**Fix.** The source copies it ahead, in the rounds that copy backlogs, to a target that accepts the new records.

**Cost.** The target holds that input earlier.

**Test.** `incomplete_message_is_copied_ahead_and_a_later_one_replaces_it`.
