# Seven kinds of ASGI module variable reverted in a move

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A late import, an attribute of the application, a bound counter, `itertools.cycle`, a deleted
variable, an entry of an unchanged list, and a namesake of a hook's attribute had their initial values again.

**Cause:** Modules were listed once, the application was opaque, iterators were merged incompletely, deletions were
not sent, and hooks excluded by bare name.

**Fix:** An import hook records late modules, which the target imports if they have changed. The other cases each
move.

**Cost:** The target may import a module in the pause.

**Test:** `test_value_is_exact_after_moves` in `tests/test_asgi_identity.py`.
