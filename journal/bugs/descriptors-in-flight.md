# Another process's descriptors in flight killed a forwarded server

**Symptom.** A `--forward` server with an `RLIMIT_NOFILE` of 200 died at its next client, while another process of the same user had 400 descriptors in a Unix socket.

**Cause.** Linux refuses `SCM_RIGHTS` with `ETOOMANYREFS` while the *user's* count in flight exceeds the *sender's* limit. Root inside a user namespace is not exempt.
The spawner took any failed reply for the exit of its caller, and ended the namespaces' init.

| option for the spawner's replies | result |
|---|---|
| Refuse the request | Each new client is reset during a gateway upgrade of the same user. A target also needs sockets after the release. |
| Retry | The sidecar's event loop waits for the reply, so all its clients stall. |
| Always use `pidfd_getfd` | One more round trip for each batch, and a seccomp profile may deny that call. |
| **Use `pidfd_getfd` after the refusal** | Chosen. The spawner keeps the descriptors until the sidecar has duplicated them. |

The spawner now ends init only if its channel is closed. After any other error it exits alone, and is replaced. A request to reap names a pid instead of passing a pidfd.

All other senders share `splice_io::descriptors::send_descriptors`:

| sender | after `ETOOMANYREFS` |
|---|---|
| The start of the helpers, the exec hook and the skeleton's transfer socket | They retry for 3 s. Then that start or move fails, and a running server continues. |
| The gateway's upgrade channel | It waits as for a full socket, until its send timeout or a shutdown. Failing one message is not possible, because its first packets are already sent, and a replaced process took any error for its successor's exit. |

**Test.** `tests/test_forward_descriptors.py`, whose cluster has a user id of its own.
