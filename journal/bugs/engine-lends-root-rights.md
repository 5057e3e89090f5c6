# Under a root agent, the engine acted with root's rights for a server that had dropped them

**Found by** an independent tester, a model.

| symptom | fix |
|---|---|
| A move gave root the working directory and its setuid files, a new log, and the parents of a file. | Root's copies carry every owner. |
| A move followed the server's symbolic link, and deleted or opened root's file. | The mirror follows no link, and other paths follow only root's. |
| A log could continue in root's file of that name. | The server must be able to write it, unless its owner and mode are the source's. |
| A rename between mounts used dropped capabilities. | The engine's thread takes the caller's groups and capabilities too. It repeats no call after `chroot`. |
| A denied `open` refused every move. | The check uses the caller's credentials. |
| A confined service reached a Unix socket in another's working directory. | An empty mount covers the agent's data directory. Landlock has no right for `connect` on the supported kernels. |

**Cause.** The engine ran as root, and resolved paths that the server controls.

**Rejected.** Opening everything with the server's credentials would refuse a server that opens its files and then drops root. Following no link at all would refuse a target whose log directory is a link to another disk.

**Cost.** For a server that has dropped root, an open for writing of a host's file starts a thread in the sidecar. A service without namespaces can still reach another's socket.

**Tests.** `tests/test_image_rights.py`, `test_socket_in_the_directory_of_another_service_is_unreachable`, and `selected_path_behind_a_symbolic_link_is_not_copied` in `splice-mirror`.
