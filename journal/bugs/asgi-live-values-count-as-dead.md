# An ASGI move lifted an expiry, and forgot a finished task

An independent tester of the clients and libraries, a model, found it. The exemption of dead values had caused it.

- Symptom: `login_time and time.time() - login_time > LIMIT` was false after a move, and so was `task and task.done()`.
- Cause: the check accepted any truth test before the comparison or the call, and any `await` of the task.
- Fix: None must give the result of the expired timestamp or the finished task, as in `not task or task.done()`. An `await` needs an `if` on the variable.
- Cost: the other forms refuse the move by name.
- Test: five more rows of `test_value_with_further_effect_refuses_the_move`, which failed first.
