# The control node's imports

## Problem

Twenty files of `splice-control` formed one import cycle. `Consensus` took the whole `Node`, `node.rs` both
defined the shared state and started every task, and small helpers lived in the first module that had needed them.

## Decision

The helpers became leaf modules: `error`, `json`, `record`, `probe` and `leader_request`. `lifecycle.rs` runs
the `Node` that `node.rs` defines, and `Consensus::start` takes the four parts that it uses. A topological sort
of the crate's imports then succeeded. It cost 65 lines, mostly imports.

`Consensus` still has methods in several files that call each other, such as `call_leader` and
`handle_leader_request`. A separate leader type behind a trait would remove that too, but the trait would have
one implementation, so it was not built.

## Wrong guess

The restructuring was expected to leave less source, and the earlier steps had added about 1,100 lines. A
search for repeated blocks, similar functions and unused public items found only about 20 lines worth removing.
The large repeats are deliberate: stored types apart from API types, and one frame table for each language.
