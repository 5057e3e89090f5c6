# A Go move forked a pointer that a value with `MarshalBinary` shared

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** A scoreboard stayed at 1 while its player's score grew. A `time.Now()` field made a move skip
`UnmarshalBinary`, so the views of a slice came apart.

**Cause.** `reflect.DeepEqual` decided whether the own encoding is exact. It sees no sharing, and it sees the monotonic
reading.

**Fix.** The comparison pairs pointers and maps, and compares times as a move keeps them. If an own encoding has copied
something that the rest of the state reaches too, the snapshot is repeated with that value's fields.

**Cost.** Such a state is encoded at least twice. A type with unexported fields or interfaces still shares nothing,
because only its own encoding can move it.

**Test.** `TestMarshalerForksNoSharedPointer` and `TestMonotonicReadingDoesNotDisableAMarshaler`.
