# An agent without a free descriptor cut its instances off from control

With the agent's `RLIMIT_NOFILE` exhausted and control restarted, a replica on that host could not report its paused holder. No failover came
in 25 s. Without the limit it took 0.3 s.

**Cause.** The relay still answered probes, and reported its own failure to open a socket as an unreachable control node. The instance tried the
next node through the same agent, and never connected directly.

**Fix.** The relay refuses a call if its connection fails with `EMFILE`, `ENOBUFS` or `ENOMEM`, as it does for a TLS error. The instance repeats that call directly.

**Rejected.** A direct call after every connection error: an overloaded control node sheds connections, and would then get a handshake from each instance.

**Test.** `test_instances_bypass_an_agent_without_a_free_descriptor` failed without the fix.
