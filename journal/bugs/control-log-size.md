# Refused requests filled the memory and disk of the control nodes

Found by an independent tester of the control plane, a model. 40 refused calls of a matchmaker, each with a name of 8
MB, left a log of 320 MiB.

**Cause.** Requests are logged before their validation, and the log was bounded only in entries.

**Fix.** A matchmaker's bodies are limited to 64 KiB, and its name is validated first. A log above 64 MiB is replaced by
a snapshot.

**Cost.** None.

**Test.** `large_refused_requests_do_not_stay_in_the_log`.
