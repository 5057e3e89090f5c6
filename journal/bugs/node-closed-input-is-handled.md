# The TypeScript library handled the input of clients that the service had closed

**Found by:** an independent tester of the libraries' clients, a model.

**How it showed:** A client with a wrong password, or a refused WebTransport session, still ran the commands that it had
sent ahead.

**Cause:** Only a handler's error marked a stream as failed, and nothing marked the streams of a connection.

**Fix:** Each call that closes a stream, a connection or the service discards its queued and crossing input.

**Cost:** None.

**Test:** `sdk/typescript/test/library-events.test.ts`.
