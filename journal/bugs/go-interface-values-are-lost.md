# A Go move silently reset the application's data behind an interface

The fixer of the Go library, a model, found it among the manual's unchecked values.

- Symptom: `var store Store = &memoryStore{}` was empty after a move.
- Cause: only whether an interface was nil was recorded.
- Fix: an interface outside a collection is compared by its dynamic type and value, unless that type is a library's.
- Cost: such a variable now refuses moves like a plain pointer, and the pause hashes it.
- Test: the `store`, `next stage` and `count in an interface` rows of `TestLossRefusesTheMove`, which failed first.
- Open, with no attempt: interfaces inside collections, and libraries' types such as `sync.Map`. A `map[string]any` may be cyclic, and equal
  values may or may not share their memory, which the hash would see.
