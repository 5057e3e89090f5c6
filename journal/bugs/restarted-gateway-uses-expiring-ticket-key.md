# A restarted gateway encrypted tickets with an almost expired key

An independent tester of fixes, a model, found it by reading, and a unit test confirmed it. Sessions from the first 20 s after
a restart could not be resumed once that key had expired.

**Cause.** Until its new keys became active, a gateway used an earlier leader's key of any age, or else its oldest key.

**Fix.** A key encrypts for at most a minute beyond its period. Without an active key, the newest one is used.

**Cost.** After a restart during a rotation, another gateway may lack that key for up to 10 s.

**Test.** `ticket_of_a_restarted_gateway_outlives_earlier_keys`.
