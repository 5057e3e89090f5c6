# Status 421 broke an HTTP/2 session with a reduced header table

An independent tester of the gateway's fixes, a model, found it. A Node client with a table of 0 bytes got no response at all.

**Cause.** The first header block after a reduction must start with a size update, and the gateway's had none.

**Fix.** The filter reads the client's SETTINGS, and its blocks state a size that is below the default.

**Cost.** None.

**Test.** `status_421_confirms_a_reduced_header_table`.
