# Which hosts can take a process image

**Problem.** The scheduler knew neither an image's size before its first move, nor any CPU feature. A target without a feature refused after it
had started, and the move ended although another host would have fitted. A target without the memory would have met the OOM killer.

| option | assessment |
|---|---|
| Retry on another host after a target's refusal | It needs no data, but each attempt starts a target, and a lack of memory shows only as a death. |
| Store features and sizes in the map | A size changes all the time, and each change would be a Raft write. |
| **Heartbeats** | Chosen. Agents add their features. An image reports its needs when they change by 3%, and every 10 s for a new leader. |

The features are a fixed list of 75 names in one integer, so comparing a host costs nothing. The target still compares all names itself.
That covers newer features, and the 10 s after an election.

A target inherits its source's needs. Without that, a second move that followed at once found no heartbeat yet, and took any host.

A move with `--to` to an unfit host is refused at once, and ignores the memory that other moves have reserved. Any other move waits, since a
fit host may join.

## Code that probes the CPU after a move

At first the features were those of the program's first host. A library or a child process that starts after a move to a richer CPU detects
more, and could crash after a move back. With `popcnt` hidden from one agent, that move back completed.

| option | assessment |
|---|---|
| Compare the executable mappings with those after the restore | It forgets a child that has exited. It misses a library that is loaded again at the same address, and a repeated `execve` without ASLR. |
| The filter reports `execve`, and `mmap` of a file with `PROT_EXEC`, and each adds the current host's features | Built first, and removed. Code that is already loaded can run `cpuid` for the first time after a move, as a JIT or a lazily initialized library does. No system call shows that. |
| Hide or observe `cpuid` with CPUID faulting | Not every CPU or hypervisor has it. Its `SIGSEGV` resets the handler of a thread that blocks the signal, and `xgetbv` and `/proc/cpuinfo` show features without a fault. Not tried. |
| **Require the features of every host so far** | Chosen, as the only one that is exact. It also saves a ptrace stop for each `execve` and library. |

A target has all the features of its source, so their union is just the current host's set. The cost is that a move to a richer CPU is final, even
for Redis, which probes nothing. The scheduler therefore prefers a host with equal features. It adds the holder's reported features to the
image's, because a new holder has its source's requirements until its first report.

The first host's set stays separate for the XSAVE rule: a later one may contain `xsavec`, which the first dynamic linker never saw. The image
reports the features that this rule excludes, and agents report whether they are root. So the scheduler knows every rule of a target that concerns
its CPU or its user. It does not know those about the target's files, vDSO and resource limits, which only a started target can compare.
