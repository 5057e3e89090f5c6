# Queued broadcasts lengthen a move's pause

**Found by** an independent tester of fixes, a model.

**Symptom.** With 1,000 clients behind on 8,000 broadcasts of 10 bytes that each skip one client, the pause was 270 ms,
against 4 ms in release 0.3.0. With 2,000 clients and 20,000 or more, 3 of 4 moves aborted. SIGTERM still moved the
service.

**Cause.** By reading: since broadcasts are chained, memory no longer bounds the pairs of a stream and a buffer, and the
checkpoint visits each pair.

**Fix.** None has been tried. The chains stay, because without them larger messages reset readers: 514 of 1,000 with 100
bytes.

**Cost.** None.

**Test.** `tests/known_bugs/scripts/queued_broadcasts_lengthen_pause.py`, which is expected to fail.
