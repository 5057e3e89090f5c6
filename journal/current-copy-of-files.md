# One current copy of a service's files

**Problem.** Independent testers, models, lost confirmed writes in seven ways without any fault in the copy itself. Which directory was
current was known only from its name, from flags in the agent's memory, and from a destructor. Control knew nothing, and placed a restart
by load: 21 of 30 restarts of a Redis with `appendfsync always` came back empty.

**Decision.** Control records the instance and host of the current copy (`service/files.rs`). The agent labels each directory on disk
with its instance, its epoch, and whether it has served (`directory_labels.rs`). A launch gets the labelled directory that control names, or an empty one.

## Options

| question | option | result |
|---|---|---|
| How is a move's copy marked? | Another name, and a rename at the activation | Rejected by reading. The rename is not atomic with control's commit, so a launch must look under both names anyway. It also changes `PWD` under a running program. |
| | A label, written at the launch | Chosen. It adds nothing to the pause. |
| Where is the label? | In the directory, or in its `user.*` attributes | The server could change it, and a move would copy it. |
| | A file beside it, with the same name | Two renames, with a crash possible between them. |
| | A file named after the inode, with the birth time in it | Chosen. A data directory that was restored from a backup has no valid labels, and is adopted like one of 0.5.0. |
| Which copy is current after a crash around the release? | The one of the route's holder | Wrong both ways: the target may serve before the commit, and may die before it activates. |
| | The target is a candidate from the grant on | Chosen. It wins if it has reported its activation, if its agent finds that it activated, or if the source released and the agent finds files. The launch waits for that agent. |
| Which services wait for their host? | All | Every host loss would cost 45 s, also for services with only a pid file. |
| | Those whose files are state, because they move as an image or never, and whose agent has reported a file | Chosen. |
| How does a forced rollout keep the files? | Stop the old server, then start the new one | A program that does not start would cost the clients, which it did not in 0.5.0. |
| | Test the new program in an empty directory, stop both, and start it on the files | Chosen. It costs a second start. |
| Does a forced move to another host carry the files? | A transfer between agents | Not built. Agents have no listener, and control is no path for gigabytes. It is a recorded loss that names the directory. |

A first design asked only whether the server had files when the takeover began. A Redis with snapshots has none until its final
save, so a launch now waits for the old instance's exit report. Bounding that wait by `file_host_timeout_ms` was wrong:
with a timeout of 0, a test's restart left a new file behind on a live host. The save timeout bounds it.

The first version also cleaned up before it reported an exit, under a lock that the agent's watch needed. A stalled disk would have hidden crashes.
The report now comes first and writes nothing, and the watch only queues its updates.

`file_host_timeout_ms` is 45 s. That covers the reboot of a virtual machine, and not that of most physical ones. A longer default would
keep every server with a log file down for minutes after a real host loss.

## Cost

Nothing is added to a move's pause. A launch writes one label without a sync. An instance's first file costs one report and three syncs, in the background.
A restart of an unmodified server waits for the old one's exit, also when it has no files. A server with files is down for 45 s longer when its host is lost for good.

## Check

`tests/history/files.py` records Redis's confirmed writes under ten kinds of fault, with power losses on loop devices.
Release 0.5.0 lost writes within three faults in both seeds that were tried. This design passed 155 faults in five seeds, 80 of them crashes or power losses in moves.
