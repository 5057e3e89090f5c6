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

**Limit.** The features are those of the program's first host. A library or a child process that starts after a move to a richer CPU may detect
more, and then fail after a move back. Requiring the features of every host so far would be safe, but each move to a richer host would be final.
