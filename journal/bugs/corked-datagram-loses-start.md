# A move dropped the start of a corked datagram

An independent tester, a model, found it. A client got `body` instead of `header:body`.

**Cause.** `MSG_MORE` is a flag, so the allowlist of options did not see it.

**Fix.** A move is refused while the socket's `SIOCOUTQ` is not 0, and its retries cover the usual brief case. No call reads those bytes.

**Test.** `refusal_of_unfinished_datagram` in `crates/splice-image/tests/images`.
