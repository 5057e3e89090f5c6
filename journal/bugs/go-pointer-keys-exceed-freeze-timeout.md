# A Go constant with thousands of pointer keys made every move time out

An independent tester of the recent fixes, a model, found it: with 6,000 keys, moves failed and SIGTERM reset all clients. Release 0.3.0 moved it.

- Cause: the comparison of a constant with its copy tried every entry for each pointer key.
- Fix: the entries are grouped by a hash of their content, and a matched one is removed.
- Cost: keys that differ only in a map, an opaque value or after 64 values are still compared in pairs.
- Test: `TestPointerKeysNeedOneComparisonEach`, which failed before the fix.
