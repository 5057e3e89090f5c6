# A QUIC client's fragments behind gaps escape the gateway's memory budget

Suspected by a reader of the journal, a model, and reproduced by a fixer, a model. Each of 30 clients sent 12,000 crafted one-byte fragments with gaps, and uploaded
6,000 bytes in order. The heap grew by 38 MiB with `buffer_mib = 8`, and the budget showed 1.3 MiB. Without the upload, 27 were closed and it grew by 0.5 MiB.

**Cause.** quinn does not report the size of its reassembly index, so the gateway estimates it. Each byte that is read, on any stream, takes two fragments off that estimate.
Only the connection's receive window limits the rest, here to about 1.3 MiB.

**Open.** No fix was built. Taking off one fragment for each chunk that is read never returns to zero, because quinn merges chunks and drops duplicates, and the gateway would then close
healthy clients. A count for each stream is evaded by an upload on that stream. A fix must keep each fragment counted until its stream is read past its offset, or get the size from quinn.

**Test.** `tests/known_bugs/scripts/quic_fragments_escape_budget.py`, which is expected to fail.
