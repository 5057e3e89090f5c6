# A Node move resets the contents of built-in objects

**Found by:** an independent tester of the clients, a model.

**How it showed:** A connection's `Cipher` repeated its key stream, a streaming `TextDecoder` lost half a character, and a `RegExp` in `state` lost its `lastIndex`. An `EventTarget`, a `Proxy` and an array iterator were reset too. Release 0.3.0 did the same.

**Cause:** The digest reads no contents of these objects, and the structured clone algorithm omits `lastIndex`.

**Fix:** Only for `lastIndex`, which now moves.

**Still open:** A cipher's and a decoder's state is in native memory that no API reads, and refusing each such object would also refuse a decoder that keeps no state. The inspector could read the other three. That was not attempted, for lack of time.

**Test:** `sdk/typescript/test/moved-values.test.ts`. `tests/known_bugs/scripts/node_unread_values_are_lost.py` shows what remains.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
