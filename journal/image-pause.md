# The pause of an image

## The problem

With 2,000 TLS connections and 250 MB, clients stalled for [32 to 35 ms](image-engine.md#the-pause-through-the-handover), against a target of 15.
A log of each step and `perf` showed where the time went, in a release build at a load average of 40 to 50 on 32 cores:

| step | CPU time | on how many threads |
|---|---|---|
| `smaps`, in each round and in the pause | 24 ms | 1 |
| An epoll instance's `fdinfo`, in each stop | About 5 ms | 1 |
| The sockets, in each stop, at 22 calls each | About 25 ms | 8 |
| Joining, comparing and sending the descriptor table | 3 ms of wall time | 1 |
| The target, after the last record | 2 ms of wall time | 1 |

The pause was not the only stop. Five rounds each stopped the server for 10 to 20 ms, four of them in the 300 ms before the pause.

**The floor** without a record of changes is one `PAGEMAP_SCAN` of 0.6 ms and the sockets' 25 ms divided by the cores, plus the handover's round trips.
Linux keeps no record of changed socket options or mapping flags. A seccomp report for each would cost every server 25 µs a call for all its life.

## The flags of mappings

| option | assessment |
|---|---|
| Report `madvise`, `mlock` and `mprotect`, and reuse the last round's flags | V8 calls them for each mapping, and any new mapping needs `smaps` again. Not built. |
| `PROCMAP_QUERY` | It has only the permissions. |
| `lseek` in `smaps` | The kernel produces every record before the offset. |
| Verify the flags while the rest is sent | The release still waits for the 24 ms. |
| **Read `smaps` up to behind each large mapping before the pause, and continue there in it** | Chosen. An open `smaps` keeps an address as its position, and produces each later record anew. |

That skips a large mapping, but its own flags are needed too. Ending the write tracking of its second page splits it in three, and the first part
has the same flags and one page. The second part is there because the kernel produces the next record as soon as a read takes the last byte of one.
For the same reason a cursor waits *inside* a record, with reads that are shorter than any record. Every record must match a line of the pause's `maps`, or the whole file is read.
Spare cursors divide a heap of many small mappings among threads.

Two first guesses were wrong, and both left the result right but the walk in the pause:

- The engine's control area lies between the heap and the libraries, so it ended the heap's segment.
- In 6 of 10 pauses a large mapping was still walked. The likely cause is a heap that grows during the move, and so gets a new mapping before the cursor. A round now positions the cursors again.

A mapping that appears there after the last round still costs the walk. So does a tree of more than 14 processes, which gets no cursors.

## The other changes

| change | gain by itself |
|---|---|
| A round reuses the last `smaps` while `maps` is equal. | The shortest round fell from about 40 to 4 ms, so less changes before the pause. The number of stops hardly fell. |
| The `fdinfo` of a large epoll instance stays open. A new file is formatted again at each doubling of its buffer. | 2.8 to 1.1 ms of CPU time for 2,000 entries with warm caches. |
| A round reuses the options of known connections. | 7 or more of its calls for each. Not timed alone. |
| Workers take 32 descriptors at a time instead of 128, and the old table is freed after the last record. | Not timed alone. |

Reading `fdinfo` after the server resumes was rejected: the kernel holds the instance's mutex meanwhile, so `epoll_wait` would stall as long.

## The result

`workloads/image-move.toml` on an idle 32-core EPYC, in alternating runs of ten moves before and after all these changes. The steps are medians, in ms:

| figure | before | after |
|---|---|---|
| Stall p50 | 30.0, 35.1, 27.8 | 18.0, 19.2, 18.9 |
| Stall p99 | 41.2, 49.9, 38.4 | 27.1, 26.6, 27.6 |
| Pause | 27.4, 34.4, 25.0 | 14.9, 16.2, 16.2 |
| From the stop until the memory is sent | 21.5, 25.4, 19.5 | 6.9, 8.3, 7.1 |
| From the stop until threads and descriptors are read | 20.2, 20.8, 17.8 | 7.7, 8.3, 8.1 |
| A round's stop | 10.9, 11.6, 10.9 | 7.9, 8.0, 7.8 |

The threads' step had ended with `smaps` each time, probably because it needs the address space's lock too. **The pause of 15 ms is missed narrowly, and that of 5 by a factor of three.**
After the scans, the descriptor table takes 3 ms, and the target and the handover 4. Neither scan costs only what has changed yet. More workers, and a table that is not rebuilt, are untried.

`workloads/image-storm.toml` first ran once at a load average of 60, and before a round positioned the cursors again. It then ran three times on an idle 32-core EPYC, in a release build of `a2bdc464`.
All four runs passed every gate. The targets are 50 ms for the stall and 10 ms for bystanders, which one idle run missed.

| p99, ms | busy | idle |
|---|---|---|
| Stall with heaps of 50 MB | 44 | 21.0, 21.4, 17.0 |
| Stall with 200 MB | 57 | 17.9, 21.8, 18.4 |
| Stall with 500 MB | 79 | 24.8, 25.2, 26.6 |
| Bystanders | 15 | 9.1, 10.5, 8.0 |

## Between moves

`workloads/image-steady.toml`, alternating, in a release build at a load average of 75 to 170. The CPU time of the server and its sidecar for each message was
29.7, 30.4 and 30.8 µs, and without namespaces 29.4, 29.8 and 29.9 µs. That is 1 to 3% more, about what the periodic search for refusals takes in a profile.
The load hid any difference in latency.
