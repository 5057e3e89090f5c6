# Private temporary directories

**Problem.** Every server has pid 2 and private ports, but all shared the host's `/tmp`, `/var/tmp` and `/dev/shm`. Two stock MariaDB servers collided
on a temporary table's file. A move also had to guess which entries were its server's: it took and deleted other services' files, and a restart left files that refused every move.
Yet a server must still find the host's entries there, such as a database's socket, and in a development cluster its own program.

| option | verdict |
|---|---|
| A random first pid | It makes collisions rarer, and leaves fixed names and the guessing. |
| overlayfs over `/tmp` | A Unix socket of the lower directory cannot be reached, and the host may not change a lower directory. |
| A bind mount of each existing entry | It keeps a deleted file's space, goes stale when a database creates its socket anew, and misses later entries. |
| An empty directory, as systemd's `PrivateTmp` | It breaks the socket and the program above. |
| **A private directory with a symbolic link to each entry of the host** | Chosen. |

These were compared by reasoning, and only the last was built.

**How it works.**

- The private `/tmp` and `/var/tmp` are in the instance's directory, so Landlock protects them, and the agent removes them after any exit. `/dev/shm` is a new tmpfs.
- The host's directories are below `/splice-host`. Landlock's rule for `/var/tmp` belongs to `/var`, so the whole top-level directory is mounted there.
- Init maintains the links, by polling the host directory's modification time every 200 ms. inotify allows a user only 128 instances by default.
- A private directory moves whole, like the working directory, without its links. What a server creates inside a directory of the host still moves [entry by entry](image-host-files.md).
- Init offers two mount namespaces, because the agent must mount before Landlock applies, and only the image says which one is needed. A running image of 0.5.0 keeps the host's directories:
  with links in place of its files, `shm_open` would fail, and `unlink` would leave the file.
- An empty private directory is not mentioned in the image, so such a server can still move to a sidecar of 0.5.0.

**Costs.** Temporary files end with the instance, and use the agent's disk. `getcwd` and `realpath` show `/splice-host` for an entry of the host. Removing or renaming a top-level entry of the host affects only its link.
A program of the host no longer finds the server's socket in `/tmp`. A declared path directly in one of the three directories gives the server the host's again.
