# A move lost a promise that a listener had not returned, once it was 5 s old

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** `runJob().then(reply)` for a job of another thread got no reply after a move.

**Cause:** An old promise could not be told from one that never settles, so it was forgotten.

**Fix:** The `then` or `await` of a listener records its stack. If the application has created it, and it survives a
garbage collection in the drain, it refuses the move with its line. The losers of a race do not, and neither does a
connection that waits for a `sleep`, about which the timers' rules decide.

**Failed attempt:** A stack for every promise made an `await` take 18 µs in place of 2. Beyond the limit, a promise has
none, and blocks moves for up to 60 s. The limit ends once such a promise has become old.

**Cost:** Up to 5,000 stacks a second, of about 8 µs each, and a garbage collection in a drain that has such a promise.
A wait that the target would start again now refuses moves too.

**Still open:** A package's own pending promise looks the same for a job and for its idle loop, which every connected client of a database has. One of a connection listener is repeated by the target unless a guard skips it, and promises have no identity across processes by which to check that. Refusing either kind would refuse healthy programs, as `bugs/node-harmless-promise-refuses-moves.md` shows for a narrower rule. `tests/known_bugs/scripts/node_move_abandons_waits.py` shows both.

**Test:** `sdk/typescript/test/old-promises.test.ts`.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
