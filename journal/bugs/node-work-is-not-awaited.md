# A move lost the answers of DNS queries, compressions and promises from a loop's body

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A client got no reply after a move, although the manual lists this work as awaited.

**Cause:** Their resource types were not tracked, and all promises of a waiting loop were ignored.

**Fix:** They are tracked. A move also waits up to 5 s for the answer to a listener's write on any socket.

**Cost:** A write that never gets an answer can delay a move once. A promise over 5 s old that waits for nothing visible
is still lost: it cannot be told from the loser of a race.

**Test:** `sdk/typescript/test/awaited-work.test.ts`.
