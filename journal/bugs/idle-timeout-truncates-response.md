# The idle timeout truncated a finished response for a slow reader

An independent tester of the gateway, a model, found it. A download that was read in bursts lost its last 350 kB. Such
clients also kept enlarged send queues outside the pool.

**Cause.** A reusable connection counted as idle, and released its buffers, with up to 2 MiB still in the kernel.

**Fix.** The gateway polls the send queue after each response. Until it is empty, no idle timeout runs, a shutdown
waits, and the reservation stays.

**Cost.** One `ioctl` each 250 ms for a connection with undelivered output.

**Test.** `test_connection_stays_open_while_the_kernel_has_its_response`, which uses a shutdown in place of the 75 s, and
`test_send_queues_of_persistent_connections_stay_within_the_pool`.
