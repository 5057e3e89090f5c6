# Reloading, and rotating the certificate authority

## Problem

SIGHUP ended a node, and with a gateway all its clients. Control addresses and roots were fixed at the
start of each process, instances included, so neither could be replaced in a running cluster.

## Decisions

- **All or nothing.** Applying the reloadable keys and warning about the rest would leave a node in a state
  that no file describes. The refusal names the keys, and the way to apply them without losing a client.
- **Executing the agent again on SIGHUP** would apply every key with no further code. It was rejected
  because the instances would stay its children, and the new image adopts them without ever reaping them.
- **Members, roots and the issuer travel in a watch keepalive.** A response header would not reach a stream
  that stays open for days, and a new event type would break 0.1.0's parser, which ignores only new fields.
- **A client learns members only if the address that it dialled is one of them.** Otherwise a node behind a
  proxy would start to bypass it. The benchmark's partition relay is such a proxy, and its fault would have
  silently stopped working.
- **Nodes renew when the announced issuer differs from theirs.** Reissuing 640 node directories by hand would
  work too, but instances have no directory. Control closes connections of the old issuer after some seconds,
  which makes the gauge of such connections truthful, and ends them once the old root is removed.

## Telling the caller

`kill -HUP` exits 0 whatever the node decides. The caller cannot find a socket through the configuration file, because that
file may be what is broken, so the socket is abstract and named by the process id. Instances can connect to it. It therefore
neither starts a reload nor carries the reason, which may quote the file: the caller connects, sends the signal, and reads one byte.
