# An oracle for the memory and files of process images

**Problem.** Testers found seven ways in which a completed move changed memory. The observer had missed all of them: it compares an idle program before and after a move,
and each of these bugs needs a change during one.

| option | result |
|---|---|
| A program that checks itself against a model | It sees aliasing and later behaviour, but only of the pages that it models, and not where they went wrong. |
| Hashes of all memory in the protocol | It would check production too, but reads everything in the pause. |
| **Compare the frozen source with the staged target from outside** | Both are stopped, so any program will do, and a difference names its page. |

The tests use the first and the last. `oracle.rs` compares the mappings, each page, whether a page of a private file mapping still follows its file, the working directory and the unnamed open files, at every move of the engine's tests.
Only the busy program is exempt, because the kernel writes to its rseq areas. `random_server.c` mixes `mmap`, `munmap`, `mremap`, `mprotect`, `madvise`, links, holes and `fork` in three threads, from a seed. The seed fixes each thread's calls, not their timing.

It ignores the patched C library, the remainder that a restarted sleep reports, and which of a file's names `/proc` shows.

**It catches the old bugs.** Each fix was switched off in turn, for 8 seeds of up to 16 moves:

| fix that was off | seeds that failed |
|---|---|
| Clearing the protection bits | 7 |
| One copy for a file with two names | 8 |
| Comparing the private mapping of a deleted file | 7 |
| Using the copy of its descriptor | 8 |
| Removing the markers of discarded pages | 1 |

**Wrong guess.** At first neither the random program nor the regression test caught the first row. Both moved a fresh mapping, but the kernel joins two mappings only if both are tracked.

**What it found.** A move that failed when a file grew under a private mapping, and a false refusal in the new code for deleted files. After those fixes, 2,000 moves from 125 seeds, half as root and half as `nobody`, and 500 aborted ones, showed no difference, at a load of about 70 on 32 cores.

**The pause.** With 250 MB and 2,000 connections, a debug build and a load of about 75, six medians were 28 to 44 ms on 0.5.0, and 31 to 53 ms with the engine's fixes of this release. That noise hides anything below about 10 ms.
