# A Go move turned a pointer to a package's constant or time zone into a pointer to a copy

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** `conn.State == mutedRole` was false after a move, and a map that is keyed by times in a package's zone lost
its entries.

**Cause.** The decoder allocated every pointer's target.

**Fix.** The source sends the path from a variable to each such target. The target uses its own object at that path if
it equals the snapshot's copy. Otherwise it refuses by name, or a forced move keeps the copy. A time gets the zone of a
variable with its name and offset.

**Rejected or failed.** Overwriting the target's object: that would silently undo a rollout's change of a constant.

**Cost.** If the state has pointers, each side searches the variables that can reach their types. A rollout that changes
such a constant is refused until `LocalVariables` names it.

**Test.** `TestPointersToConstantsMove` and `TestPointerToAChangedVariableRefusesTheMove`.
