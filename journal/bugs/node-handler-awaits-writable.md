# A TypeScript handler that awaited its own stream's `handleWritable` hung for good

**Found by:** an earlier developer, a model, who documented it.

**How it showed:** The client got no reply and no close.

**Cause:** `Writable` waited in the stream's queue behind the handler that waited for it.

**Fix:** Once a handler has run for 5 s, `Writable` and `StreamStatus` run beside it.

**Cost:** Its first wait takes up to 5 s. JavaScript does not show what a promise waits for, so any handler of over 5 s
is overtaken by these two.

**Test:** `sdk/typescript/test/stream-events.test.ts`.
