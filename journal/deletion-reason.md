# The close reason of a deleted service

## Problem

A stopping instance resets its clients with the reason `takeover`. After a deletion, that raced with the
gateway's own map update, so the log blamed a crash. Two tests accepted either reason.

## Options

| option | outcome |
|---|---|
| The instance resets nothing, and the gateway decides from its map | Not built. Behind a gateway without control, clients would hang. |
| The instance's view says that the service is deleted | Built, but not enough: the agent's SIGTERM can overtake the view, and a forwarding sidecar stops on it. |
| Without such a view, the instance reads one linearizably before the resets | Built. The signal follows the commit, so the read sees it. |

The cost is one control call when an instance fails or is terminated while it holds its service. Without
a quorum that delays the resets by 1 s, and their reason is `takeover`.
