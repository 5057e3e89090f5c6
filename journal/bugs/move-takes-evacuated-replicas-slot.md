# A queued move took the slot for which an evacuation had released a replica

Found by reading, by a model. An evacuation releases a replica only if another host has room for a new one. If a move was queued before the
holder had answered, that move got the room. With no other slot, the service stayed unprotected, although the evacuation had succeeded.

**Causes.** A plan reserved the room of released replicas only after it had admitted the moves. And a service that lacked its replica,
but had a due move of its own, also waited until all other moves were admitted.

**Fix.** Everything that restores protection precedes the other moves: missing replicas, then the moves of services without one, then
the room of released replicas. Departures and first instances still come first.

**Cost.** A holder that does not answer the release occupies one place in its host's move budget, until the evacuation fails. Reserving only
the slot would avoid that, but the replica could then wait for the budget, and lose the slot meanwhile.

**Test.** `queued_move_leaves_the_slot_for_which_an_evacuation_has_released_a_replica` failed without the fix.
