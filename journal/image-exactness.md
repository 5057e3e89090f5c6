# An image is exact, or it is refused

**Problem.** The prototype silently dropped most socket options, all `madvise` flags, scheduling attributes and `prctl` settings, and it
restarted sleeps in full. A list of what to refuse would be wrong again with the next kernel.

## Allowlists

State that `/proc` shows is checked there, so its refusal ends when the program closes or unmaps it. All other state can only come from a
system call. A seccomp filter reports every call that is not listed, and the call then runs.

| option for an unlisted call | result |
|---|---|
| Fail it with `ENOSYS` | It needs no thread, but breaks programs that never move. Kept only for features that programs probe. |
| Kill the program | The same, and worse. |
| **Report it, and refuse later moves** | 3 to 4 µs for each such call. An allowed call costs about 10 ns, or 150 ns if the filter reads an argument. |

Reading all 60 carried options of 2,000 sockets would take eight times as long as reading 7. So the filter reports the rarer ones, and a scan
reads only those that were used. A reported call [stops its thread](image-call-tracing.md), so the options that servers set for each connection are never reported.

## The differential test

An observer that shares no code with the engine reads all of `/proc`, hashes every mapping, and asks every socket for options 0 to 127 of
five levels. It lists what to ignore, so new fields are compared. Two checks show that it can fail: each case must change what it sees, and
three corrupted records must each be noticed.

| found by | symptom | cause | cure |
|---|---|---|---|
| The options case | The restore failed with `EINVAL`. | `accept` copies the SYN's TTL into `IP_MULTICAST_TTL`, which TCP cannot set. | Connections omit it. |
| The observer | `TCP_QUEUE_SEQ` could be read. | The repair queue stayed selected. | Deselect it. |
| The busy program, in 400 moves | `mremap` failed. | It fails across two mappings. Registering a running process's stale range can split one, and so can building it from pieces with pages. | Register only during a stop, and keep at most one old piece. Both were changed together, and 600 moves then passed. |
| The busy program | A move failed with `ESRCH`. | A child exited during a round's scan. | Skip it until the next stop. |
| A killed skeleton | A refusal said that the target lacks a file. | Paths resolve through the skeleton's root. | An error of a dead process is never a refusal. |
| The UDP case | An empty datagram vanished after an abort. | `SO_PEEK_OFF` skips one that was peeked at. | None. It is a documented exception, and the case has no empty datagram. |
| Reading | A clock could jump by the difference of two uptimes. | The vDSO adds the namespace's offset after its consistency check. | A thread stops only outside the vDSO. One machine cannot show it. |

## Sleeps

A relative sleep keeps its deadline in the kernel's restart block, which nothing reads or writes.

| option | result |
|---|---|
| Repeat the call | A 60 s sleep never ends if the service moves every 30 s. |
| Return `EINTR` | `usleep` ends early, although no handler ran. Kept only when an earlier `SIGSTOP` has erased the call's number. |
| Shorten the program's own argument | It changes memory or a register that the program owns. |
| **Make the call on the target with the remaining time, and interrupt it** | The kernel builds a real restart block, and the registers stay the program's. |

`nanosleep` can report the remaining time, but `usleep`, `poll` and `futex` do not. `/proc/TID/sched` has the time at which a thread last
ran, on that CPU's clock. The engine reads its own value on the same CPU, which gives a lower bound of the time asleep. Without that
measurement, the deadline counts from the first stop.

`epoll_wait` has no restart block, and fails with `EINTR` at any stop. Without a timeout the engine repeats it. With one it does not, since
event loops recompute their timers after `EINTR`.
