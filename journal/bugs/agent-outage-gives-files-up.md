# While only its agent was down, a server's restart gave its files up at once

Found by an independent tester, a model. After 50 s without the agent, a restart, a crash or a forced rollout started Redis empty on another host.

**Cause.** The wait for the host counted from the agent's last heartbeat, although the holder had served since.

**Fix.** It also counts from the end of the last holder. A forced rollout stays queued while the agent is silent, so the holder keeps serving.
`service restart` is not refused, because it is the only remedy for a hung holder.

**Cost.** After a host's crash, the wait is longer by the takeover's 6 s. An agent that stays away beyond the wait still costs the files.

**Test.** `restart_beside_a_long_silent_agent_waits_for_the_files`, in `files.rs` of `splice-map`.
