# Three test kits passed an ignored removal of a part, and Go's passed a `MarkDirty` before an `Await`

An independent tester of the clients and libraries, a model, found it with a service that keeps a part for each room. Release 0.3.0 has it too.

The Python, TypeScript and Go kits restored only the final parts, so no target ever got a removal or a second version. They now send the parts
from before the event and then the differences, as a cluster and the Rust kit do. Go's kit copied nothing between the event and the drain, so an
early mark still covered the late change. It now copies there, like the other kits. That shows the bug only if the copy precedes the end of the `Await`.

The cost is that a test of a service with either bug now fails.

Tests: `test_ignored_removal_fails_the_test`, "an ignored removal of a part fails" in `testing.test.ts`, and `TestBugFailsTheTest` in `splicetest`.
