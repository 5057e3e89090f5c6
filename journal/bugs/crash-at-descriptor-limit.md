# At the descriptor limit, a killed worker's stream ended cleanly

An independent tester, a model, found it. The client got half a response and a FIN.

**Cause.** The tracer needs descriptors to find the worker's sockets, and only logged its failure.

**Fix.** That step runs on a thread with an empty descriptor table of its own. Spare descriptors were rejected, because another thread can take one as soon as it is closed. An exit with an error status costs one thread start. Clients of an exposed port can still use up the limit.

**Test.** `test_crash_resets_the_client_while_the_sidecar_has_no_free_descriptor` in `tests/test_forward_exits.py`.
