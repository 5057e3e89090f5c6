# A Go move silently reverted map values, late changes and variables named like caches

**Found by** an independent tester of the libraries, a model.

**Symptom.** The third reply was 1 instead of 3.

**Cause.** Maps were compared by length, large values by a sample, and some names not at all.

**Fix.** The pause hashes all data that a variable reaches, and no name is exempt. Still lost, because no interface
shows them: a handler's local variables, all variables of a stripped executable, and effects outside the process.

**Cost.** The pause grows with the size of the variables, constant ones included, unless `LocalVariables` names them. A
cache must be named there too.

**Test.** The `look up`, `deposit` and `rank` cases of `TestLossRefusesTheMove`.
