# A drain, or a reload that changed `bind_wildcard`, reset clients whose `connect` had succeeded

**Found by** an independent tester, a model.

**Symptom.** At a round trip of 100 ms and 100 connections a second, 4 to 11 clients got a reset for their first request.

**Cause.** Closing a listener destroys its half-open connections. The lab's links have no delay, so no test had one.

**Fix.** A listener that must close first gets a socket filter that drops new SYNs. It closes once `sock_diag` shows no half-open connection and its queue is empty, or after a fifth of `timeouts.handshake_ms`.
The port's other changes wait for that. A drain, SIGTERM and both changes of `bind_wildcard` take this one path, and the heartbeat counts those clients, so a drain does not end before them.

**Rejected.** Binding both listeners with `SO_REUSEPORT` does not help a drain, and the more specific one would keep getting SYNs. Without the filter, a busy listener is never empty. `/proc/net/tcp` formats every connection.

**Cost.** A client whose SYN arrives in that round trip connects, or is refused, 1 s later. With a half-open connection that never completes, that lasts 2 s. The filter takes 26 µs for each listener.
A handshake with a SYN cookie is still invisible.

**Test.** `tests/test_listener_closing.py`, which holds back the client's last packet of the handshake.
