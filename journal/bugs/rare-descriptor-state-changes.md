# A move changed rare kinds of state

An independent tester, a model, found it. A fired `EPOLLONESHOT` entry of a pipe reported `EPOLLHUP`, `si_fd` was the engine's descriptor, a pending `SIGCONT` vanished, and the packets of a closed pipe merged.

**Cause.** Only an event disarms an entry. `si_fd` is the number through which `O_ASYNC` was set. The `SIGSTOP` that ends a batch discards `SIGCONT`. Only a pipe's writing end shows the packet mode.

**Fix.** An empty pipe gets a byte until its entry has fired. The skeleton sets `O_ASYNC`. The engine sends `SIGCONT` again, also after an abort. A packet refuses the move. So does a `flock` that only a shared mapping holds. Only `/proc/locks` shows that, which is too slow for the pause, so a lock that is taken during the move is missed. One kind from the same report was not attempted, and the engine's page lists it: `setpgid` on a forked child needs a skeleton that has not called `execve`.

**Test.** `case_fired_entry_of_an_empty_pipe`, `case_signals_of_descriptors_and_pending_continuation`, `refusal_of_packets_in_a_closed_pipe` and `lock_that_only_a_mapping_holds_refuses` in `crates/splice-image/tests/images`.
