# A move changed rare kinds of state

An independent tester, a model, found it. A fired `EPOLLONESHOT` entry of a pipe reported `EPOLLHUP`, `si_fd` was the engine's descriptor, a pending `SIGCONT` vanished, and the packets of a closed pipe merged.

**Cause.** Only an event disarms an entry. `si_fd` is the number through which `O_ASYNC` was set. The `SIGSTOP` that ends a batch discards `SIGCONT`. Only a pipe's writing end shows the packet mode.

**Fix.** An empty pipe gets a byte until its entry has fired. The skeleton sets `O_ASYNC`. The engine sends `SIGCONT` again, also after an abort. A packet refuses the move. Two kinds from the same report were not attempted, and the engine's page lists them: `setpgid` on a forked child needs a skeleton that has not called `execve`, and a `flock` that only a mapping holds shows only in `/proc/locks`, which blocks all locking on the host.

**Test.** `case_fired_entry_of_an_empty_pipe`, `case_signals_of_descriptors_and_pending_continuation` and `refusal_of_packets_in_a_closed_pipe` in `crates/splice-image/tests/images`.
