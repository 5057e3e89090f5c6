# A move of many connections did not compare all captured variables

**Found by:** a developer of the Node adapters, a model, from reading the code.

**How it showed:** With 8,000 clients, the log said that the objects of 2,700 to 7,000 were not compared, and that the
latest variables of over 6,000 were not read. With 100 clients, a change in a captured array of 1,000 values was lost.

**Cause:** Three time budgets and a size limit ended the comparison with success. A variable that another client or a
timer assigned after the scan was read only if 50 ms allowed.

**Fix:** The pause reads each connection whose variable can have been assigned since the scan, and refuses by name after
500 ms. The source text tells which can: none if it has no assignment, and those with a listener call if only listeners
assign it. The target compares all captured objects before any input, and more than 10,000 connections with one refuse.
Large objects are compared whole, up to 524,288 values in all. The functions of one connection listener share one read
of their scope, which about halves the scan.

**Failed attempt:** Nothing reads a closure faster than the inspector, at 40 to 90 µs a call. Comparing objects after
the activation would close healthy clients whose room a game loop has changed.

**Cost:** The stall grows by 0.1 to 0.2 ms for each connection with a captured object, and is no longer limited to 1 s.
About 4,000 connections that all send, and whose listener assigns a captured variable, refuse unforced moves.

**Test:** `sdk/typescript/test/many-connections.test.ts`, and `processes.test.ts` beside it.
