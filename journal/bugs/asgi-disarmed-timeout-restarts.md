# A move arms an ASGI endpoint's disarmed `asyncio.timeout` again

An independent tester of the recent fixes, a model, found it. It is open, and release 0.3.0 has it too.

- Symptom: a login calls `timeout.reschedule(None)`, or sets an anyio scope's deadline to infinity. After a move, the timeout closes the client.
- Cause: the restart runs the endpoint's setup again, and no check reads the deadline.
- No fix was attempted. The fix of the same bug for tasks was [undone](asgi-cancelled-tasks-restart.md).
- Test: the `timeout` case of tests/known_bugs/scripts/asgi_ended_work_runs_again.py.
