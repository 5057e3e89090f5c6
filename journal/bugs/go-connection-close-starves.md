# Other clients' close handlers withheld Go's `HandleConnectionClose`

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** No call in 10 s while TCP clients kept leaving.

**Cause.** A TCP stream counted as one whose connection is unknown.

**Fix.** Only a stream from an earlier process does.

**Cost.** None.

**Test.** `TestConnectionCloseDoesNotWaitForTCPStreams`.
