# A server that listened only on loopback took public clients for local ones

Found by an independent tester, a model.

**Symptom.** With RabbitMQ's rule, which tests the server's own end of the connection, every public client was admitted as `guest`.

**Cause.** A listener on 127.0.0.1 accepts only connections to that address.

**Fix.** The sidecar copies the listener with `pidfd_getfd`, and sets `IP_TRANSPARENT` on it. A remote client's relay dials `192.0.0.2`, and a `tproxy` rule gives that connection
to the listener. The relay's mark is the listener's address, so one rule serves all of 127.0.0.0/8.

**A regression of the first fix.** It searched only the sidecar's descendants for the listener, and reset the client if it found none. The tester showed that this reset every client
of a daemon, whose parent is the namespace's init, and of a process whose main thread had exited. The search now includes init's descendants and uses a running thread, also for keepalive options.
If it still fails, as for an exited main thread before Linux 6.9, the client connects on loopback, and the sidecar logs a warning.

| option | result |
|---|---|
| Reset remote clients of such a server | It breaks every server that binds the address of `--forward`. |
| Change the address in `bind` | The server would see that in `getsockname`, and each call would need the seccomp supervisor. |
| DNAT | The server would still see 127.0.0.1. |

**Not covered.** A server without namespaces, and the destination address that `IP_PKTINFO` reports for a datagram.

**Test.** `test_remote_client_of_a_listener_on_loopback_is_not_on_loopback`.
