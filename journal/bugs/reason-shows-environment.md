# A viewer could read an environment value that an error of `snapshot` or `restore` quoted

Found by an independent tester of control, a model. A database password showed in the moves, the operations and the
dashboard.

**Cause.** Only the agent masked values, and only in a process's last output.

**Fix.** Control masks every text from an instance: the reasons of aborts, refusals, lost replicas and stops, and move
blockers. It uses the values of all of the service's revisions, because a source quotes its target. That also covers
older libraries. Control does not know the environment of an external service.

**Cost.** A harmless word that is part of a value is masked too.

**Test.** `text_from_an_instance_shows_no_value_of_any_revision`.
