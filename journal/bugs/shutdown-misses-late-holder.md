# `agent --stop-instances` left behind an instance that survived its one signal

Found by an independent tester of the operator's tools, a model. A wrapper trapped SIGTERM before it had started its child. The
instance became the holder, and the command never returned.

**Cause.** The signal to the process group counted as the instance's only one.

**Fix.** The SDK's process gets its own signal once it exists, and control abandons the targets that are starting on such a host. A
repeated command no longer sends a second signal, which ended the holders that were still waiting.

**Cost.** None.

**Tests.** tests/test_shutdown.py, `move_from_before_a_shutdown_stays_off_its_host`.
