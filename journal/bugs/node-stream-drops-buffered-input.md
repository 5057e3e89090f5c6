# Bytes vanished from the middle of a `createWebSocketStream`

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** Half a record in the stream's buffer, or in a piped line splitter, was lost in a move.

**Cause:** Streams counted as handles, which nothing compares.

**Fix:** The stream's unread length, the fields of the streams that it is piped to, and the variables of their listeners
are compared as variables of the connection.

**Cost:** A client with an incomplete record refuses the move, and a forced move closes it.

**Test:** `sdk/typescript/test/streams.test.ts`.
