# The reshuffle policy deployed an overwritten module without a canary

Found by an independent tester of the operator's tools, a model. The untried build exited, and its clients were reset.

**Cause.** The agent missed the module, so the program seemed unchanged. It took every script without an extension for a
shell wrapper, and its pattern of imports knew neither comments nor continuation lines.

**Fix.** The shebang selects the language and the virtual environment. Comments and continuations are removed first. The
same search for missed forms added `import *`, imports after `;` or `:`, `import_module` with a literal, compiled
modules, `.pth` files, and for Node comments, template literals and TypeScript sources.

**Cost.** A program that 0.3.0 started is covered only from its next change, move by an operator, or rollout
([why](agent-upgrade-changes-digest.md)).

**Test.** `digest_covers_each_form_of_a_literal_import`.
