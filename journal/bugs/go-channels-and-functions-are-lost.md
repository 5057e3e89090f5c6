# A Go move silently lost a package's channel, a function variable or a timer

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** A matchmaking queue was empty, a closed channel open, and a phase function reset. After a timer of
`HandleActivate` had fired, a round's timer from the same helper was lost.

**Cause.** Channels and functions were not compared. Timers were exempt by their count for each function, and a helper's
wrapper is one function.

**Fix.** The checksums cover a channel's contents and closed state, and a function's name. A timer's exemption also
depends on the functions that its closure has captured. A slice of structs has a checksum for each field, so a refusal
names the field. For a connection's own channel, see bugs/go-batch-writer-loses-replies.md.

**Rejected or failed.** By reasoning only: scanning stacks for channels finds dead ones too, and misses a batch in a
local slice. Comparing the channels in a registry of connections would refuse at random while a ticker broadcasts.

**Cost.** A changed channel or function refuses moves unless `LocalVariables` names it.

**Test.** The `queue`, `pass`, `start`, `play`, `round` and `sell` rows of `TestLossRefusesTheMove`.
