# A forced Go move missed some locked mutexes, and a surviving client saw half of a change

An independent tester of the recent fixes, a model, found it, with a mutex in the state, in a map with struct keys, in a `sync.Map` and in a `sync.Cond`.

- Cause: the search for mutexes was that for constants, which skips those places.
- Fix: it now includes them. A mutex in the state is tested but not held: the encoder may copy it locked, and the marshaler would then wait forever.
- Cost: a forced move beside an interrupted handler also searches the state.
- Test: `test_indirectly_reached_mutex_resets_all`, whose four cases failed before the fix.
- [A later fix](go-mutex-behind-interface.md) covers a struct behind an interface or in a `sync.Map`.
