# Revoking keys

## Problem

A copy of a removed host's key could register again, and then received services with their secrets.
Renewal kept such a key valid for ever.

## Options

| option | flaw |
|---|---|
| Deny the name | The name could never be used again, and default names are list indexes. |
| A CRL of serial numbers | `splice init` issues offline and each renewal has a new serial, so the cluster does not know them. |
| Deny a name's certificates issued before the removal | Depends on two clocks, and refuses a replacement that was prepared first. |
| Deny key ids | Exact, since renewal keeps the key. Misses a key that was never used. |

## Decision

The map records a key at its first call, and a removal revokes the recorded keys. Only `key revoke
ROLE/NAME` adds the time rule, because each run of `splice init` leaves an operator key that may be unused.
An unknown key is admitted through the log, so a node that is still replaying cannot admit a revoked one.

Three cases needed more:

- Instances accept a gateway incarnation that is newer than their roster, so a removed gateway could claim
  one. They now get the revoked gateway keys with the roster, and refuse the handshake.
- `gateway remove` is also how an operator confirms the loss of a machine whose replacement already
  runs under the name. The newest key then stays.
- A leader that removes itself must still replicate that change. A control key therefore keeps working
  while it is a current member's only one.

We had assumed that a renewal keeps its key. Our clients do, but the API certifies any key, so a node could keep an
unused spare that survived its removal. Refusing a new key would break a released call, so a renewal records it instead.
