# Node tokens

## Problem

A new host or gateway needed `splice init` with `authority/`, which holds the root key and should be offline. So no autoscaler could add
a machine. The control nodes already sign renewals and instances with the intermediate. Only the first certificate lacked a path.

## Options

| question | choice | rejected |
|---|---|---|
| Where is a token checked? | The map stores its hash, role, expiry and uses. | A signed token needs no log entry, but can be neither revoked nor limited to one use. |
| How does the machine authenticate control? | The token has the roots and the control addresses, about 1,100 characters. | With only a hash of the root, it is shorter, but needs a first unverified connection, and a second certificate verifier. Trust on first use would give the token to anyone on the path. |
| Which names may join? | Any that has no key, no registration and no revocation. | Any name: a stolen token would then impersonate a live host. A name in the token: an autoscaler's template does not know it. |
| A lost response | The key is saved first, and a repetition with the same name and key is no new use. | An idempotency key: callers without a certificate share one scope, and it does not outlast the command. |
| When is the key recorded? | In the entry that counts the use. | At its first use, as for `splice init`: two joins could then get one name, and a removal would miss an unused key. |
| The creator's key is revoked | Its tokens end. | Independent tokens would let a stolen operator key add nodes for a day after its revocation. |
| A restore | It brings no token back. | Tokens from a backup would regain their uses and outlast their revocation. Avoiding that needs the nodes to keep a list, as for services' tokens, for something that lasts a day at most. |
| A gateway's public certificate | A development one, as from `splice init`. | Control has no public key to hand out, and should not: a stolen token would reveal it. |

The node that gets a request checks it, which keeps refusals out of the log. The map checks it again when it applies the entry, because
concurrent joins on several nodes would otherwise exceed the limit.

## Not solved

- A hedged or repeated creation can store a second token that nobody has. It is listed until it expires.
- Each removed node leaves a revoked key id in the map, which every node receives. A fleet that replaces 1,000 machines a day adds
  about 60 KB a day. Dropping an id needs the expiry of the key's last certificate, which the map does not record.
