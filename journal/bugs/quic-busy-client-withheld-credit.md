# A busy QUIC client that silently waits for credit for a larger message never gets it

Found by a fixer of the gateway, a model, as the remainder of [a fix](quic-withheld-credit.md). **It is still open.** Chromium is not
affected: it sent 8,000 bytes beside steady small messages.

**Cause.** A client of steady small messages gets 3 KiB of credit, so that it [can announce a new address](../pause-recovery.md) during a
gateway's pause. One that also waits for more, without `DATA_BLOCKED` or a partial write, sends exactly the same packets. Credit cannot
be withdrawn, so any grant to the second leaves the first unprotected until it has sent 29 KiB.

**Attempts.** Both pass the bug's test, and both fail gate 5 of `experiments/quic-long-pause.toml`, so they were undone. Each cell
counts the late messages of one run of a debug build.

| variant | pause at 2 s, seeds 1 and 2 | pause at 10 s, seed 1 |
|---|---|---|
| Withhold credit (kept) | 0; 0 | 0 |
| Release it at the first KiB, and withhold none again | 9,072; 7,431 | not run |
| Release it every 8 s | 0; 0 | 9,495 |

The timer passes the workload as it is only because that pause precedes the first release. The last column moves the pause and
the moves 8 s later.

**Test.** `tests/known_bugs/scripts/busy_quic_client_waits_for_withheld_credit.py`, expected to fail.
