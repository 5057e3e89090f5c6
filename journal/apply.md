# Applying thousands of definitions

## The problem

0.1.0 had one call for each service, and no read returns an environment. A script for a fleet was slow,
could stop halfway, and could not tell which services differed from its own list.

## Options

| option | verdict |
|---|---|
| The CLI compares, and sends single writes. | It needs environments or their hashes from the API, and a hash of a short secret can be guessed. A conflict at service 3,000 leaves a partial result. |
| One command that control validates whole, and then applies. | Chosen. Secrets travel in one direction, and a dry run is a read with the same checks. |

Listen URLs are checked against the state after the batch, so services can swap them. The batch first
removes every URL that is given up, because a service that gains one must find its last owner's fence.

TOML's parser quotes the offending line, and serde quotes a value of the wrong type. Either would put
a secret into a CI log, so errors give only the line number and the expectation. The YAML parser's
default limits refuse over 100 aliases of a few anchors and over 1,024 documents, which is exactly how a
fleet's file is written. Those two are lifted, and its limits on total expansion stay.

## Measurements

4,000 services in one YAML file, three runs with a debug build, at a load average of 30 on 32 cores. The
hosts were cordoned, so no process started.

| call | seconds |
|---|---|
| `--dry-run` | 1.16, 1.36, 0.99 |
| Create all | 1.86, 1.09, 1.17 |
| Nothing to change | 1.35, 1.17, 1.11 |
| Change every command | 1.20, 1.23, 1.60 |
| `service create --no-wait` in a loop, extrapolated from 40 calls | 155, 90, 175 |

Files with a BOM, CRLF or blank lines give the same result in all three formats. Of 70 altered copies of
three sample files, none was misread. 15 were refused, each with a message that names the line or the cause.
