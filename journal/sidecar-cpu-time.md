# The sidecar's CPU time for each message

## Problem

At production traffic most messages arrive alone, so wake-ups and system calls are nearly the whole cost. One echo
needs two wake-ups of the sidecar, each with one read and one write. It made more:

| waste | change |
|---|---|
| A Unix socket reports that it is writable whenever its peer reads, which is a third wake-up. | The sidecar asks for that only while it has unwritten output. |
| `FIONREAD` before each read | It follows only a read that has filled the buffer. |
| asyncio allocates 256 KiB for each read, and the library scheduled one more loop iteration to flush. | A `BufferedProtocol`, and no callback for output that the current batch flushes anyway. |

`experiments/sidecar_cost.py` ran 0.2.0 and these changes alternately on a shared 32-core machine at load 8 to 23.
The figures are the three runs in µs for each echo. The changes were not measured apart.

| load | sidecar, before | after | Python service, before | after |
|---|---|---|---|---|
| One message at a time | 144, 147, 135 | 119, 122, 77 | 152, 165, 160 | 101, 102, 60 |
| 300 uneven clients, in rounds | 4.2, 4.1, 3.9 | 3.8, 4.0, 4.0 | 5.9, 5.5, 5.6 | 4.7, 4.4, 4.3 |
| 4 clients that pipeline | 0.61, 0.63, 0.70 | 0.67, 0.62, 0.56 | 2.0, 1.8, 2.0 | 2.0, 1.9, 1.8 |

For single messages the medians give 0.83x for the sidecar and 0.74x with its service, so the target of 0.7x was missed.
Batched input gains little, because its wake-ups were already shared.

Batching turns as a Rust service does would make the reply wait a second interval. [Only its input](cold-turns.md) was batched later.
