# Revoked key ids stay in the map (open)

**Found by** an independent tester, a model.

**Symptom.** Each revoked node leaves about 420 bytes in a backup for good, also after its certificates have expired.

**Cause.** The map never prunes its revoked keys and names.

**Why it is open.** An id can go only once no valid certificate has that key, and the map does not know when that is. It records a key's first use, but no renewal,
and `splice init` issues certificates with the root's key without control. Pruning by the expiry of the certificate that control has seen would make a stolen key
valid again if a longer one exists. A sound fix commits each renewal and prunes only keys that control alone has signed. It was not attempted.
A verifier's lookup is no longer linear in the number of revoked keys.
