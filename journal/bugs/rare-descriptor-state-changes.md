# A move changed rare kinds of state

An independent tester, a model, found it. A fired `EPOLLONESHOT` entry of a pipe reported `EPOLLHUP`, `si_fd` was the engine's descriptor, a pending `SIGCONT` vanished, and the packets of a closed pipe merged.

**Cause.** Only an event disarms an entry. `si_fd` is the number through which `O_ASYNC` was set. The `SIGSTOP` that ends a batch discards `SIGCONT`. Only a pipe's writing end shows the packet mode.

**Fix.** An empty pipe gets a byte until its entry has fired. The skeleton sets `O_ASYNC`. The engine sends `SIGCONT` again, also after an abort. A packet refuses the move.

**Open.** A `flock` that only a mapping holds is released. One attempt found it in `/proc/locks` at the move's start and refused. That refused every JVM, which locks its `hsperfdata` file in this way, so it was undone. The lock has to be carried instead, on the description from which the target maps the file. `setpgid` on a forked child was not attempted: it needs a skeleton that has not called `execve`.

**Test.** `case_fired_entry_of_an_empty_pipe`, `case_signals_of_descriptors_and_pending_continuation` and `refusal_of_packets_in_a_closed_pipe` in `crates/splice-image/tests/images`.
