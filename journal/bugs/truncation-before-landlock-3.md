# An instance could empty the agent's files on Linux 5.13 to 6.1

A model found it by reading landlock(7). No test machine had such a kernel, so it was never run.

**Cause.** Landlock controls `truncate` and `open` with `O_RDONLY | O_TRUNC` only from ABI 3, Linux 6.2. The ruleset asked for that
right as best effort, and Debian 12 has 6.1.

**Options.** A warning leaves the hole. Requiring 6.2 stops the agent on Debian 12. Read-only mounts need a user namespace for every
instance, which changes what root and file owners look like. Seccomp needs nothing, but cannot see paths.

**Fix.** On those kernels a seccomp filter denies both calls everywhere, and hides `openat2` and io_uring, whose flags it cannot read.
It is written by hand, because `seccompiler` kills any 32-bit program.

**Cost.** A program that truncates its own file by path gets `EACCES` there. `ftruncate` and an ordinary `O_TRUNC` work.

**Test.** `file_is_truncated_only_through_a_writable_descriptor` runs each form with and without the filter, on x86-64 only.
