# The test kit

## Problem

A missed `mark_dirty` loses a change only if it falls between the copy of its part and the pause. State that
the snapshot omits is lost only if it matters at the moment of a move. Cluster tests hit either by chance.

## Options

| check | verdict |
|---|---|
| Move after each event | It never finds a missed `mark_dirty`, because every move starts with all parts dirty. |
| **Copy the parts, deliver the event, then freeze** | Chosen. Every event falls in the window. Comparing the copies with the source names the part, even if the test never reads it. |
| Compare the target's snapshot with the source's | Both omit the same field, so it passes. |
| Compare the objects' fields | It needs reflection in four languages, and reports caches and database connections. |
| **Compare the output with an instance that never moves** | Chosen. It needs no assertion by the user, but a deterministic service, so it can be turned off. |

Commands of `handle_activate` on a target are not compared, since a service may announce its move.

Each kit drives its library's real dispatcher and handover, so snapshots, holds and errors behave as in
production. The Rust kit shares the in-memory gateway of the SDK's own tests. In each language, a counter with
either bug seeded fails, and the correct one passes.
