# A robust mutex reported a dead owner after a move

**Finder.** An independent tester, a model.

**Symptom.** A waiter got `EOWNERDEAD` while the owner was still inside. The mutex was in a file that the source and the target both mapped.

**Cause.** One of the two copies is always killed. The kernel then walks each thread's robust list, finds the thread's id in the mutex, and marks it.

**Fix.** While a copy is frozen or staged, the head of each robust list in its private memory says "empty". The head is restored just before that copy resumes.

**Rejected.** Calling `set_robust_list` before the kill. It needs the tracer, and the kill also happens when the sidecar exits or is killed.

**Cost.** Two system calls for each thread on the source, and one on the target.

**Test.** `memory::robust_mutex_in_a_file_of_both_hosts_keeps_its_owner` in `crates/splice-image/tests/images`.
