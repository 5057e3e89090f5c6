# A Node subscription to `*` got other services' markers

**Found by** an independent tester, a model.

**Symptom.** The handler got a UUID that nobody had published.

**Cause.** Only its own marker channel was filtered.

**Fix.** Every channel with the markers' prefix is.

**Cost.** None.

**Test.** `a pattern gets no marker of another service`.
