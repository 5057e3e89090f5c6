# One request with a UTF-8 header or path ended a Node service

**Found by:** an independent tester of resource limits and malformed input, a model.

**How it showed:** A server that copied the value into a response header threw `ERR_INVALID_CHAR` in a callback.

**Cause:** The adapter built headers from UTF-8 text, and Node's contract is Latin-1.

**Fix:** Node's own `_addHeaderLines` builds them from the raw headers. A target that is not ASCII gets status 400, as
from Node's parser.

**Cost:** None.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
