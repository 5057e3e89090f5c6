# Watches, named sockets, direct I/O and System V IPC in an image

**Problem.** Of 13 servers that an independent tester, a model, tried, PostgreSQL and MariaDB were refused. So was any server with a file watcher or a socket in `/tmp`.
None of the options below was timed: they differ in whether they are exact.

## Unix sockets

A socket keeps the text that it was bound with, and `getsockname` must return it. On one machine, that path is the source's file until the release.

| option | assessment |
|---|---|
| Bind after the release | A failure would lose the service. |
| Rename the source's file away, bind, and swap them back | A target that is killed in between breaks the source. |
| **Bind inside a private root directory, and rename the file** | The skeleton needs `CAP_SYS_CHROOT` in its own user namespace, which it drops with its other capability. |

The same directory gives connections their names: a temporary listener is bound there, and accepts one client.
An existing file is replaced after the release if it is the source's, or if nothing is bound to it. A datagram `connect` tells that without reaching the other server.

## inotify

`fdinfo` has a watch's inode, and opening a file by its handle needs a capability of the host. So the tracer records the path of each `inotify_add_watch`,
and a renamed file is found among the files that move. `INOTIFY_IOC_SETNEXTWD` restores the numbers. The watches are added last, so that the program sees no event of the copy.
Queued events can be neither peeked at nor created, so they refuse. Servers read them at once, and the freeze tries four times.

## Direct I/O

A device writes to pinned pages without a fault. Pinning does count as a write, so only one order loses data: the page is pinned, a round protects and copies it, and then the transfer ends.
Linux AIO is denied, so each transfer belongs to a blocked thread. A program that has used `O_DIRECT` is therefore stopped once between each round's scan and its copy, which waits for those threads.
Copying each page twice would also work, but would double the pause.

That order was found by reading. A program that did nothing but direct reads of 512 KiB lost no byte in 20 moves without the stop either, so no test covers it.

MariaDB was also refused for `set_mempolicy`, which libnuma calls only to probe. The policy now moves.

## System V

Ids can be chosen only through `/proc/sys/kernel/*_next_id`, in an IPC namespace that the program's user namespace owns. So each server has one, and cannot share objects with the host.
PostgreSQL's segment has 56 bytes, so segments simply travel in the pause, up to 64 MiB. The kernel does not show the adjustments of `SEM_UNDO`, so that flag refuses.

POSIX shared memory already moved as a file of `/dev/shm`. A named semaphore did not: glibc maps a temporary name, links it, and removes the first name.
The mapping looked deleted and became a separate copy, so a later `sem_open` would have got another semaphore. Such a mapping is now found by its inode.

## What a killed sidecar leaves in `/tmp`

A source that is killed after the release keeps its temporary files, and a target that is killed before its activation keeps its copies. Either refused a move back.
Each side now holds a lock on its private directory, which lists those files with their inodes and creation times. The next move removes unlocked directories, and renames a listed file that is in its way.
The first version deleted the listed files. But a source that is killed just before the release has the only copy, as has a target that is killed just after it.
