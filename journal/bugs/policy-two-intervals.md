# Under the policy, an address could last almost two intervals

Found by an independent reader of the manual, a model. The page on security promises one.

**Cause.** Each round drew a new time for each service.

**Fix.** A service's random id fixes its phase, and rounds no longer drift.

**Cost.** Someone who has observed one change of a service's address can predict the time of the next, but not the address.

**Test.** `no_address_outlasts_the_interval`.
