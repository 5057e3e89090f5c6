# A service's own `PATH` hid its program

An independent tester, a model, found it. With `--env PATH=/opt/game/bin`, the command `sh` did not start, although the manual promised the agent's `PATH`.

**Cause.** `Command` searches the child's `PATH`.

**Fix.** The agent searches the service's `PATH` and then its own, for the launch and for the digest. A service that relied on either keeps working.

**Test.** `test_bare_name_is_found_in_the_service_path_and_then_in_the_agent_path`.
