# Viewers, matchmakers and templates

0.1.0 had one key, which could run any command on any host. A matchmaker faces players, and had to hold it.
The alternatives below were rejected by reasoning, not built.

**The role is in the certificate.** A table of permissions in the map could change without a new key, but a
control node of 0.1.0 would treat every `operator/NAME` as an administrator, and so would a cluster that has lost
its map. An unknown role in a certificate fails closed. Revocation and rotation needed no new mechanism.

**Redaction is in the router.** Crash output reaches services, moves, operations, quarantine reasons and error
messages. Redacting in each handler would miss the next such field, so every response to a viewer or matchmaker
passes the dashboard's filter, at the cost of parsing it again. A dry run of `apply` changes nothing, but confirms
a guess of an environment value, so it stays with operators.

**Templates are filled in the state machine.** If the handler chose the port, two concurrent calls would choose the
same one, and a retry could build another command under the same idempotency key. The permission to delete is
checked there too, so a service that is recreated in between is safe.

**Names carry the template's prefix.** With `server_name={name}.example.com`, a free choice of name would let a
matchmaker create `www` and take clients from a wildcard route.
