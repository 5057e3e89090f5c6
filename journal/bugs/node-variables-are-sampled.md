# A changed variable was lost if the sample missed it

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** With 100 clients, one client's nickname reverted in a move that reported success.

**Cause:** The pause compared 16 connections, and samples of large variables.

**Fix:** All connections and changed variables are compared. The sample only decides the order. Connections that do not
fit in 400 ms are compared at the activation, before any input, and a difference closes that connection.

**Failed attempt:** Reading every mutable closure again in the pause took 1 s for 3,000 active clients, and aborted each
move. The pause now reads first the connections whose own functions assign a variable, for at most 250 ms.

**Cost:** About 0.2 ms of stall for each connection with captured variables, up to about 1 s. After 500 ms at the
activation, only primitives are compared, and the log says so. A changed variable of over 500,000 values refuses.

**Test:** `sdk/typescript/test/processes.test.ts`.
