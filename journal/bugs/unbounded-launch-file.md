# The agent read an instance's launch file without a limit

**Cause.** Landlock lets an instance write its own `launch.json`, and the agent reads it for each relay connection, for each change of the control addresses
and in a shutdown. A sparse file of many gigabytes would exhaust the agent's memory.

**Fix.** Those readers take only a regular file of at most 4 MiB, and treat any other as missing. That affects only the instance that has changed it.
The agent's other JSON files keep no limit: no confined instance can write them, and a limit would drop a long list of revocations.

**Test.** The unit tests of `crates/splice-agent/src/directory.rs`.
