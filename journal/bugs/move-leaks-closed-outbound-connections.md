# After a move, closed outbound connections used up the limit

Found by an independent tester, a model.

**Symptom.** A destination hung, and the program closed its connections. After a move the gateway kept them for good, and refused every `connect`.

**Cause.** Only a keepalive probe of the sidecar's socket notices the program's `close`, and a move closes that socket.

**Fix.** Such a relay resets its stream 60 s after it has passed on the program's last byte. The gateway first delivers what it has.

**Test.** `detached_relay_ends_without_the_fin_of_its_destination`.
