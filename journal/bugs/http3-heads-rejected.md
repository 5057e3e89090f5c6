# Concurrent HTTP/3 requests for the right service were rejected

An independent tester of the gateway's fixes, a model, found it. About 10 of 250 interleaved heads of 2.8 KB got `H3_REQUEST_REJECTED`.

**Cause.** A connection's unchecked heads could take only 512 KiB together.

**Fix.** That limits one head. Together they may take a quarter of the driver's pool, as a receive window may: by default
32 KiB for each of 256 streams. Leaving the bytes in quinn would deadlock, because partial heads then fill the window.

**Cost.** A connection can hold 8 MiB of the default budget in heads. Beyond that, or at an exhausted pool, a request is
still rejected, with the code that allows a retry.

**Test.** `test_interleaved_heads_of_all_streams_reach_the_service`.
