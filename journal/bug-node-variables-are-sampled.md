# A changed variable was lost if the sample missed it

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** With 100 clients, one client's nickname reverted in a move that reported success.

**Cause:** The pause compared 16 connections, and samples of large variables.

**Fix:** All connections and changed variables are compared. The sample only decides the order. Connections that do not
fit in 250 ms are compared at the activation, before any input, and a difference closes that connection.

**Cost:** The stall grows with the number of connections that have captured variables. A changed variable of over
500,000 values refuses. Comparing everything within the freeze timeout was rejected, because it aborts moves at a few
thousand clients.

**Test:** `sdk/typescript/test/processes.test.ts`.
