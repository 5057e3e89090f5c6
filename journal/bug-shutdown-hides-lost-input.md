# A gateway that gave up acknowledged input at `shutdown_ms` exited with status 0

An independent tester of known issues, a model, found it. SIGTERM in a link outage of 40 s lost the upload of a QUIC
client that had closed cleanly.

**Cause.** The deadline ended the flush silently.

**Fix.** The gateway logs each such service and exits with status 1. The input is still lost: waiting longer would break
the promised exit at `shutdown_ms`.

**Cost.** None.

**Test.** `input_without_a_link_is_undelivered_until_its_acknowledgement`.
