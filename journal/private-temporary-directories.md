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
- Such a server [does not move to release 0.5.0](bugs/old-target-drops-alias-paths.md), even if its directories are empty.

**Costs.** Temporary files end with the instance, and use the agent's disk. `getcwd` and `realpath` show `/splice-host` for an entry of the host.
A program of the host no longer finds the server's socket in `/tmp`. A declared path directly in one of the three directories gives the server the host's again.

## Calls on a link

At first `unlink` and `rename` changed only the link, which we took for a harmless cost. It [rolled back saved data](bugs/temporary-link-hides-changes.md).

| option for a rename over a link | verdict |
|---|---|
| Only refuse later moves | A restart still finds the outdated file. |
| Remove the host's entry, and keep the new file private | The server still moves, but Redis with `--dir /var/tmp` loses at its next restart what release 0.5.0 kept. It is the fallback for a socket, and across mounts for what a copy cannot replace. |
| **Make the call on the host's entry** | Chosen. The data stays, and the move is refused by name, as in 0.5.0. |
| Give the link to the server's user | It cures only the `EPERM`, and `fs.protected_symlinks` then stops other users. |

The monitor makes the call at the seccomp stop, and the kernel skips the original. So the kernel has checked no path: the monitor opens both directories
with the thread's credentials first. Across mounts, a read lease proves that nobody can write to the file that is copied.

The first version returned `EXDEV` for a host's file that left for another mount. `shutil.move` then copied the link and removed the original, which now destroyed the file.
So the monitor copies it, and fails the removal of an entry whose link the server has copied. It cannot see a link that goes into an archive.

**Not solved.** `lstat` still shows a link, so a recursive removal calls `unlink` on the host's directory, and gets `EISDIR`. Removing only the link would revive the directory at a restart.
Renaming it aside would let `rm -f /tmp/*` displace every directory of the host. Correcting `lstat` and `getdents` needs a stop at each such call of every server. These were compared by reasoning.

## Open: a link that appears during a call

`test_files_in_a_directory_of_the_host_move` failed once with "holds /tmp/NAME/upload open for writing". It repeated an `open` until the link to a new directory of the host appeared.
By reading, the monitor found no parent directory and recorded nothing, and the link then appeared before the kernel ran the call. The new file so counts as the host's.
An open one refuses the move, and a closed one would stay behind. The test now waits for the link before it opens the file. The race in the write log remains.
