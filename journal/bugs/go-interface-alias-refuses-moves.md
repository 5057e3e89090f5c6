# A Go move is refused for an object that `LocalVariables` names, if an interface also refers to it

An independent tester of the recent fixes, a model, found it. It is open.

- Symptom: with `var recorder Recorder = cache`, naming `cache` no longer suffices. A logger's buffer behind an interface refuses moves too.
- Cause: the check now follows interfaces, and exempts by name.
- The change stays, because the old bug was worse: a store behind an interface lost its data silently. The refusal names the variable, and
  adding that name to `LocalVariables` ends it.
- Exempting by address was rejected without an attempt: a local variable such as `lastUsed` would then hide whatever it points to.
- Test: the `alias` case of tests/known_bugs/scripts/go_harmless_state_refuses_moves.py.
