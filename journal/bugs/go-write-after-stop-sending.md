# Go's `Write` succeeded for ever after a client's `STOP_SENDING`

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** A streaming handler wrote about 1 GB a second, all discarded.

**Cause.** The sidecar confirmed each write at once, and the library did not know why.

**Fix.** `Write` fails once a `Writable` event says that the client has stopped reading.

**Cost.** None.

**Test.** `TestWriteFailsOnceTheClientHasStoppedReading`.
