# A follower that applied a proposal late set its clock back, which revived expired tokens

A node token with a lifetime of 2 s admitted a node after control had been paused for 5 s, in four of six tries. The audit trail had
`follow a clock step of 5031 ms`, although no clock had changed.

**Cause.** A follower set its clock to the time of each new proposal that differed by 1 s. It could not tell a leader whose clock is behind from a
proposal that it applied late, as after a pause. Once it led, it took the return to the wall clock for a step, and moved every timer in the map by
that delay: those of node tokens, join tokens and bans too. Before that, it listed expired tokens.

**Fix.** If a proposal is behind its clock, the follower asks the leader for the time. The answer and the round trip bound the leader's time, and the
follower moves its clock only into those bounds. Under a leader of release 0.4.0 it still takes the proposal's time.

**Rejected.** Ignoring the first proposal after a stall: the backlog arrives after the stall has ended. Exempting node tokens from forward steps: the other
timers would still be extended.

**Test.** `test_token_expires_on_a_follower_that_applies_it_late` failed three times of three without the fix. A first version paused all nodes, and passed
on the old code when the followers had seen the proposal before the pause.
