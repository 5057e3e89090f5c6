# A replicated service got a stream's close before its opening

An independent tester, a model, found it once in a recorded history. A service behind the sidecar got `handle_close` 20 ms before
`handle_stream_opened` for the same stream, and so kept a dead stream.

**Cause,** from reading the code. An answer to a command waits while a checkpoint is pending, because the checkpoint must carry it.
It was sent only with the service's next frame. The events that had waited for the same checkpoint were delivered at once.

**Fix.** The waiting answers are sent as soon as the checkpoint has copied them.

**Test.** `tests/test_sidecar_event_order.py`. Before the fix, 40 of 1,172 streams had the wrong order. Release 0.4.0 had none,
so the sidecar's new state machine introduced it.
