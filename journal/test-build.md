# Which packages the test build optimizes

The goal is a whole CI run in 15 minutes on two cores, so 1,800 CPU-seconds, build included.
At first a run from a fresh clone took about 2,050, or an estimated 18 minutes. It now takes
[14.5](#overlapping-the-stages).

Every figure in the table is from one run on a 32-core AMD EPYC with a load average of 80 to 190, which inflates
CPU times by an unknown factor. The end-to-end tests were pinned to two cores that other work shared.

| `opt-level = 1` for | build, CPU-s | end-to-end tests, CPU-s | result on two cores |
|---|---|---|---|
| Every package | Over 1,880; stopped early | Not run | The build alone exceeds the goal. |
| The data path and the route map | About 950 | 751 | The demo missed its move deadlines. |
| Those, the control node, Tokio, hyper and h2 (chosen) | Not timed alone | 416 | All passed, in 373 s. |

The last row also runs the four tests with open-loop load alone. The linters take 320 CPU-seconds,
nearly all in Clippy, and the seeded bugs take 80.

## Wrong guesses

- The control plane looked idle enough to leave unoptimized, and `splice-control` is the costliest
  package: 200 CPU-seconds with optimization and 40 without. But its Raft threads then took 6.5
  CPU-seconds of the demo instead of 0.9.
- With unoptimized `crc32fast`, two tests with large backlogs passed the freeze timeout of 1 s.
  The profile showed each SIMD intrinsic as a function call.
- Three test workers on two cores saved little (531 s for 178 tests, against 581 s for 182), and
  three tests missed a deadline instead of one. So the worker count equals the core count.

## Overlapping the stages

The tests mostly wait, so the linters and the seeded bugs now run beside them at idle priority, and the
build uses one codegen unit per core. These were measured together. One run each from a fresh clone, on
an Intel Xeon, in seconds:

| cores | build | Rust tests | parallel | exclusive | whole run | CPU time |
|---|---|---|---|---|---|---|
| 2, shared with other work, system packages already installed | 424 | 79 | 257 | 77 | 867 | 1,365 |
| 32 | 60 | 37 | | 71 | 258 | 1,588 |

## What remains

The margin on two cores is thin, and tests were added after that run. `experiments/clippy-in-build.patch` makes Clippy the compiler of the
workspace's crates, which replaces 230 CPU-seconds by about 3. It is not applied, so that CI builds the
tested binary with the same command as a user. `porcupine-rs` depends on `criterion` and `regex` outside
its own tests, so the binary's build compiles them too.
