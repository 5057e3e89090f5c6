# The working directory of a process image

**Problem.** Most servers keep a log, a database or an append-only file open in their working directory. The target must have the same
files at the pause, and must be able to open and map them before it.

| option | why not |
|---|---|
| overlayfs, to collect the writes | As `nobody`, directories of root gave `EOVERFLOW`, and writes never reached the host's directory. |
| A seccomp notification on each open for writing | 3 to 4 µs per open at all times, and it sees neither the writes nor their offsets. |
| inotify | It misses writes through mappings, and can overflow. |
| **Compare `lstat` results, then hashes of 64 KiB blocks** | Chosen. It costs nothing between moves. |

A round lists the tree, and reads only the files whose change time or length differs. The last round runs while the server is stopped.

- A change time has the resolution of a clock tick. A file that changed within 20 ms of a scan is read again, as Git does.
- A write through a shared mapping changes no time after the first fault, so mapped files are read in every round.
- A file that keeps its path is updated in place, because the skeleton may already hold it. A renamed file is sent again, under a new id.
- A move on one host has the same directory on both sides. The target recognizes it by boot id, device and inode, and writes nothing.
- The target removes its copy if the move aborts. After the activation it calls `fsync` on each file. The first version used `syncfs`, which
  would wait for every other service's writes.

**Limit.** A file that is being written is read whole in the pause, since nothing proves that a write only appended. A pause therefore grows with
the size of the active files. Tracking written ranges would need the kernel's help.

**Test.** A property test runs generated writes, renames, links and removals between rounds, and compares both trees.

A change time alone turned out to prove nothing. [The current rule](image-exact-files.md) replaces the first two points and the sync above.
