# A gateway that failed at its start sometimes ended with SIGABRT instead of status 1

**Found by** a model, in a test run under load.

**Symptom.** `test_gateway_without_permission_uses_epoll_unless_io_uring_is_required` once saw status -6. 300
repetitions did not show it. With `exit_group` delayed by 300 ms under strace, 3 of 3 did.

**Cause.** `exit` runs a destructor of AWS-LC. A thread that first asks for random bytes afterwards write-locks its own
state, fails to read-lock it, and aborts. The core dump shows the first TLS handshake with control. Control nodes also
exit with running threads.

**Fix.** Every `splice` command, and a gateway's failed worker, flushes stdout and calls `_exit`.

**Cost.** AWS-LC does not zero its generators at the exit. The kernel clears those pages before their reuse.

**Test.** That test, now with the delay.
