# Extending the link and checkpoint formats

## Problem

Both formats are positional encodings of derived types. In release 0.1.0, swapping two frame variants
failed no test, because both ends of every test used the same code. The upgrade puts new gateways in
front of old instances, and a 0.1.0 instance closes a link on any `Version` but 1.

Negotiating per link is not enough. A frame stays in its tunnel's log, already encoded, until it is
acknowledged, so it may be resent to another instance after a move. It cannot be encoded again,
because positions count encoded bytes.

## Options for links

| option | cost |
|---|---|
| Send `Version(2)`, and dial again with 1 after a close | A second TLS handshake for each old instance. A close does not say why, so any reset would downgrade a link. |
| Negotiate with ALPN | It moves protocol logic into both TLS drivers, where the simulator does not run it. |
| Publish each instance's version in the route map | It changes the Raft format, and redirects reach a gateway without control. |
| Append the offer to `Hello` | One extra message from a new instance, and no round trip. |

We chose the last. The 0.1.0 decoder treats the bytes after a message as its payload, and ignores the
payload of everything but data. The same property lets most additions, such as close reasons, skip
negotiation altogether.

A tunnel's version only rises, which solves the problem of logged frames. The price is that a service
cannot move back to a 0.1.0 program: that target refuses the checkpoint and the move aborts. Allowing
it would need an encoder for each old version, and a wait until no newer frame is in either log.

## Options for checkpoint fields

| option | cost |
|---|---|
| A frozen copy of each version 1 type, with conversions | About 15 types, written again for each version. |
| A self-describing encoding | Field names in the pause for each stream, and a version 1 reader is still needed. |
| A field attribute that consults the version being decoded | One line for each field, and a thread-local, because derived `Deserialize` takes no context. |

We chose the attribute. None of the other options was built or measured.

## Pinning

A round trip of golden bytes cannot detect a swap of two fields of one type: the bytes come out the
same. So each sample also has its JSON form, and the test compares names and values. A whole recorded
move, with the old gateway's link input, checks the meaning of those fields.

We also ran the released binary against the new one, with a TCP and a WebSocket client, once behind old
gateways and once behind new ones. Moves from old to new and from new to new kept both connections.
The move from new to old aborted with `checkpoint format 2 is not supported`, and kept them too.
