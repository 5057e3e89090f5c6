# A Go service handled the input of clients that it had closed or refused

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** A client with a wrong token or password still ran commands. An answered long poll could still take a
message.

**Cause.** A close or an answer took effect in the library only with the sidecar's later event.

**Fix.** `recordCommand` applies both at once, also to the streams of a closed connection.

**Cost.** Each `Open` event is parsed twice.

**Test.** `TestInputAfterACloseIsDiscarded`, `TestInputOfARefusedConnectionIsDiscarded` and
`TestAnswerEndsARestartableWait`.
