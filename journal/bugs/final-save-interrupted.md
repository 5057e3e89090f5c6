# The stop timeout killed a server during its final save

Found by an independent tester, a model. Redis with 4,000,000 keys restarted with none after a host's shutdown.

**Cause.** An unmodified server got the agent's `stop_timeout_ms` of 1 s, which is meant for instances with nothing to save.

**Fix.** The sidecar gives such a server `--save-timeout-ms`, 90 s as in systemd, and tells the agent in a file. A longer default for every
instance would let each hung target keep its locks and its address that long.

A longer timeout alone would be a new bug. A restart's fence is confirmed by the gateways in milliseconds, so the next server would load the old file
while the save is still running. The agent therefore starts no instance of that service until the save has ended.

**Cost.** The restart of a server that ignores SIGTERM takes 90 s on the same host.

**Test.** `tests/test_final_save.py`.
