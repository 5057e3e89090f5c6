# The sidecar's CPU time for each message

## Problem

At production traffic most messages arrive alone, so wake-ups and system calls are nearly the whole cost. One echo
needs two wake-ups of the sidecar, each with one read and one write. It made more:

| waste | change |
|---|---|
| A Unix socket reports that it is writable whenever its peer reads, which is a third wake-up. | The sidecar asks for that only while it has unwritten output. |
| `FIONREAD` before each read | It follows only a read that has filled the buffer. |
| asyncio allocates 256 KiB for each read, and the library scheduled one more loop iteration to flush. | A `BufferedProtocol`, and no callback for output that the current batch flushes anyway. |

Batching turns, as a Rust service does, stays off. The reply comes from another process, so it would wait a second interval.
