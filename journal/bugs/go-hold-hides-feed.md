# A hold hid a Go server's socket feed

**Found by** an independent tester of the libraries, a model.

**Symptom.** Five moves succeeded and lost 12 messages.

**Cause.** Output counted as unrequested only while no hold of any kind existed.

**Fix.** Only busy handlers count. A reader is recognized by a majority of seven samples, because requiring both of two
missed a busy feed.

**Cost.** The drain of a server with unrequested output takes 140 ms.

**Test.** `test_feed_that_takes_holds_refuses_moves`.
