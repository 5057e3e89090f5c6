# A forced Go move missed a locked mutex behind an interface, and a surviving client saw half of a change

The fixer of the Go library, a model, found it as the remainder of an earlier fix.

- Cause: the search did not enter the value of an interface or of a `sync.Map`, as it knew no dynamic type's fields.
- Fix: `DW_AT_go_runtime_type` maps the runtime's descriptor to the debugging information's type, and the search follows that.
- A first version deadlocked the snapshot if the state pointed to the same object: the encoder copied the held mutex, and the
  marshaler waited for the copy. The encoder now passes the original.
- Cost: a forced move beside an interrupted handler also searches those values. The compiler omits a type that no variable, field or
  parameter has, and such a value is skipped.
- Test: five more cases of `test_indirectly_reached_mutex_resets_all`, and `shared-ledger` for the deadlock. All failed first, and pass on Go 1.19 and 1.26.
