# A Go move replaced a time's zone by its offset

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** `AddDate` was an hour off after a move.

**Cause.** `gob` encodes only the offset.

**Fix.** The zone's name follows the value.

**Cost.** None.

**Test.** `TestTimeKeepsItsZone`.
