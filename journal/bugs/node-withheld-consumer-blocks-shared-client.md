# A withheld Redis consumer blocked the connection listeners that shared its client

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** With a module's `XREADGROUP` loop, a move stalled for 5 s and closed every client with 1012. Release 0.3.0 was correct.

**Cause:** The socket was corked until after the target's wait for the listeners, whose commands were behind the consumer's.

**Fix:** The activation uncorks a shared socket before that wait. A command of the restore hook uncorks it at once.
Removing the cork was rejected, because every target would take and lose jobs again.

**Cost:** Such a listener adds 400 ms to the pause, after which the target cannot refuse. A consumer that shares its client
with the restore hook can take jobs in a move that is then refused. A module that awaits such a command still starts 10 s late.

**Test:** `sdk/typescript/test/queue-consumers.test.ts`.
