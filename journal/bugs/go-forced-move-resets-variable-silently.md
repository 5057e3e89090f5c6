# SIGTERM reset an undeclared Go variable, and kept every client connected

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** A client got the order numbers 1, 2 and 1.

**Cause.** Only the connections that a lost value refers to counted as affected.

**Fix.** A lost value resets every connection, unless it is a registry whose difference the missing or interrupted
connections explain.

**Cost.** A forced move of such a service now costs its clients, as in the other adapters.

**Test.** `test_changed_variable_refuses_moves_unless_it_is_local`.
