# A gateway gave up acknowledged input at `shutdown_ms`

An independent tester of known issues, a model, found it. SIGTERM in a link outage of 40 s lost the upload of a QUIC
client that had closed cleanly, and the exit status was 0.

**Cause.** The deadline ended the flush, although the tunnel would have survived the outage.

**Fix.** The deadline only resets the clients. A client that has already closed stays until its input is relayed, because
no reset can reach it. The gateway exits once the instances have acknowledged everything, and its replaced processes do the
same. If a tunnel times out first, it exits with status 1. A first fix only set that status, and still lost the input.

**Cost.** With input for a silent or paused instance, the exit comes up to 66 s after `shutdown_ms`. The guarantee that input
is delivered conflicts with a punctual exit here, and wins. `shutdown_ms = 0` and a second signal still exit at once.

**Test.** `test_input_of_closed_clients_outlives_the_shutdown_deadline`,
`test_input_in_a_predecessor_outlives_the_shutdown_deadline`, `pending_input_of_a_tunnel_that_times_out_stays_undelivered`.
