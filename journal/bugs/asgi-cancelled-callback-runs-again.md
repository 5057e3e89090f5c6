# A cancelled `loop.call_later` of an ASGI endpoint runs again after a move

An independent tester of the recent fixes, a model, found it. It is open, and 0.3.0 has it too.

- Symptom: a login timeout closes a logged-in client.
- Cause: the restarted endpoint sets the callback again, and nothing repeats its cancellation.
- [The attempt for cancelled tasks](asgi-cancelled-tasks-restart.md) covered callbacks too. It broke healthy programs, and was undone.
- Test: the `callback` case of asgi_ended_work_runs_again.py, which is expected to fail.
