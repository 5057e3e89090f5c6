# After a move, a client's bytes got a child's start time

An independent tester, a model, found it. A Java server opened and closed a child's `/proc/PID/stat` before each `accept`. After a move, the 20th word behind the last `)` of a client's message became a number. Release 0.5.0 did not do that.

**Cause.** [The translation of start times](child-start-time-changes.md) edited the next `read` on the number that the `open` had returned, whatever file had that number by then.

**Fix.** A `close` ends the wait. Another thread can close or replace the descriptor unseen, so the edit also requires that it has the inode of that `stat` file, and that the content starts with the pid. A `read` that ends inside the field is left alone.

**Cost.** Two `stat` calls for each translated `read`.

**Test.** `start_time_is_not_written_to_other_files` in `crates/splice-image/tests/images`.
