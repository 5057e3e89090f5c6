# A Go `Conn`'s methods deadlocked inside hooks and `Context.Call`

**Cause.** Those functions ran under the service lock, which each method takes.

| option | result |
|---|---|
| A reentrant lock, by goroutine id | A hook still deadlocks if it waits for a hub that writes, or for a mutex that a writing handler holds. Both are how chat servers broadcast. |
| **A second lock for the program's functions** | They exclude each other as before, and hold the snapshot. A `Conn` never waits for them. |

Calls queue on a plain mutex before they take a hold, because overlapping holds would starve a rollout.

No confirmation of output arrives during a hook, so a `Write` above the limit would wait forever. It now sends 64 KiB every 10 ms until the hook returns.

**Test.** `TestHooksAndCallsUseTheMethodsOfConns`.
