# A limit of tasks aborted the sidecar in a move, and a control node in a backup

**Finder.** An independent tester, a model.

**Symptom.** With a few spare tasks on the source or the target, the sidecar ended with `SIGABRT`, and the server lost its state and its clients.

**Cause.** `Scope::spawn` panics on `EAGAIN`, and a release aborts on a panic. tokio's `spawn_blocking` does the same once its last idle thread has ended, after 10 s.

**Fix.** The engine's helpers do the work on the calling thread if they get no new one. The daemons' runtimes start one blocking thread and never end any, so work waits instead.
An instance resolves names on a thread of its own, whose failure is an error.

**Nearly wrong.** One caller used `run_both` to get a thread whose credentials it could drop. Running that inline would have dropped the tracer's, so it has its own function.

**Cost.** A daemon keeps the blocking threads of its largest burst. A failed allocation still aborts; with overcommit, the kernel kills instead (see `move-exhausts-memory.md`).

**Test.** `tests/test_image_resources.py`.
