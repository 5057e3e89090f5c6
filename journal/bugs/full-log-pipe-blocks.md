# A full log pipe stopped an agent, a sidecar or an example

**Found by** an independent stress tester, a model.

**Symptom.** The process hung at its next log line, and its clients stalled.

**Cause.** Only the gateway queued its lines.

**Fix.** They all do. A control node still writes directly, because its peers replace it if it hangs, and a Rust service
chooses its own subscriber.

**Cost.** One thread in each process, and lines beyond 1,024 queued ones are dropped.

**Test.** `test_full_log_pipes_block_neither_an_agent_nor_an_instance`.
