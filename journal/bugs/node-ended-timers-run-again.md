# Timers and `once` listeners that had ended ran again on the target

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A cleared login timeout closed logged-in clients if it was bound, edited in a rollout, or started
after an early message. A room's countdown, a short timer of a slow connection listener and a module's timeout fired
twice.

**Cause:** The setup ended at the first input, ended timers were known only by text and connection, and the target's
timers ran before they were matched.

**Fix:** The setup is what descends from the connection listener. The snapshot has the ended timers of the service and
its modules, and the target suspends a timer at its creation unless its creator may await it. A module's timeout that
has started a timer or opened a socket still runs again, because the new process needs those.

**Cost:** None.

**Test:** `sdk/typescript/test/timers.test.ts` and `sdk/typescript/test/background-timers.test.ts`.
