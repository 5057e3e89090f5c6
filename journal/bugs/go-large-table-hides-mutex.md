# A large table hid a locked Go mutex, so a connected client saw half of a change

An independent tester of the recent fixes, a model, found it. [The search behind interfaces](go-mutex-behind-interface.md) had caused it.

- Symptom: with 600,000 entries in a `sync.Map` ahead of the mutex's pointer, a bystander read a sum of -1 after a forced move.
- Cause: the table used up its variable's limit, and the search then ended as if no mutex were locked.
- Fix: a variable that exhausts the limit counts as a locked mutex.
- Cost: beside an interrupted handler, such a variable makes a forced move reset all clients even if nothing is locked. That is the `table`
  case of go_idle_lock_resets_bystanders.py. A second search without interfaces would double the pause, and still miss mutexes.
- Test: the `large-table` case of `test_indirectly_reached_mutex_resets_all`, which failed first.
- Not tested: the search also ends silently at a path of 1,024 bytes, as in a long linked list.
