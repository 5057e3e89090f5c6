# A Go state's pointer into a constant table refused moves, or made the pause search the whole table

**Found by** an independent tester of the libraries' fixes, a model. The fix for pointers to constants had caused it.

**Symptom.** A move was refused if the table was also in a slice in a map's order, or had a map with pointers as keys.
With an array of 6 million structs of the pointer's type, the search exceeded the freeze timeout.

**Cause.** The target used the last of an object's paths. A copied pointer is no key of the original map. Both sides
built a path for each element.

**Fix.** The target tries each path, those without an index first. Keys match by value, and the state's other pointers to
such a key then point to the target's own. The source visits only the elements that are at, or point to, its
pointers' addresses, unless further pointers follow, and the target only the indexes in the source's paths.

**Cost.** A state that points to a constant with pointers as keys is decoded twice. Those keys match in quadratic time.

**Test.** `TestPointersToConstantsMove`. No test asserts the pause: the tester's script measured 288 ms, and 282 ms
without the pointer.
