# Two unreachable holders without agents were never moved

Found by an independent tester of the core, a model. Their clients were reset after 66 s.

**Cause.** The rule that a gateway must reach most hosts compared the silent holders with the number of agents, which
was 0.

**Fix.** Holders without agents are compared with all hosts, their own labels included.

**Cost.** None.

**Test.** `two_unreachable_holders_among_many_are_moved`.
