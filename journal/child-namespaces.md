# Namespaces for an unmodified server, without root

**Problem.** A process image holds pids, clock values, paths and addresses in its memory, so they must be the same on every host. The
agent has no root under its unit, and confines each instance with Landlock, which forbids mounts. Servers that ran behind `--forward`
in 0.4.0 had to keep their outbound reach.

## Who holds the capabilities

| option | result |
|---|---|
| The agent puts the whole instance into a user namespace, with ambient capabilities. | The first experiments did this, and it worked. But wrapper scripts would run with those capabilities, and one sidecar thread must enter the network namespace for good. |
| The sidecar asks the agent for namespaces when it needs them. | A new `/proc` needs its own Landlock rule, and a ruleset cannot grow once it is enforced. |
| An unconfined helper starts the server. | The server is then in a sibling Landlock domain, which the sidecar may not trace. |
| **The sidecar stays outside, as the namespace's owner.** | Chosen. |

The owner of a user namespace has every capability over it, from outside: `ptrace`, `pidfd_getfd`, `IP_TRANSPARENT` and `TCP_REPAIR`
all work. Only `setns` does not, because it also needs a capability in the caller's own namespace. So a small spawner process joins
the namespaces, and creates sockets and processes on request. It sends 32 sockets at a time.

The spawner is also the server's parent. That was not the plan, but a `wait` call of any thread returns the ptrace stops of the whole
process, so a sidecar that reaps its child would take them from the image engine.

The price is that the agent must guess from the command, by the word `--forward`, whether to prepare namespaces. Preparing them for
every instance would add a process and a copy of the mount table to each. `SPLICE_NAMESPACES=on` covers scripts, and the refusal names it.

## Root keeps some capabilities

The design gave the server no capability and a nonzero uid. Under a root agent that breaks nginx, ngIRCd and Mumble, which change
their user, and every program that reads another user's file. So ids map to themselves, and root keeps eleven capabilities over files
and users. It has none over a namespace, and `no_new_privs` stops `execve` from adding any. Any other user has none at all.

## The working directory's path

The agent's directory differs between hosts, and programs keep `getcwd`'s result. A fixed mount point cannot be created in the host's
root, so init builds a read-only tmpfs root with a bind mount of each top-level entry, and adds `/splice-service`. Landlock's rules
belong to inodes, so they still hold.

## Outbound connections

The namespace has only `lo`, with a route that makes every address local. These options were tried as `nobody`:

| option | result |
|---|---|
| A TUN device and a user-space TCP stack | `EACCES`: `/dev/net/tun` was 0600. |
| BPF `sk_lookup` | `EPERM` |
| The local route alone | The server's wildcard listener captures its own outbound connections. |
| tproxy alone | Every `connect` succeeds, also to a closed port. |
| A seccomp notification on `connect` | It blocks Node's event loop until the remote end answers. |
| **NFQUEUE holds the SYN, then tproxy** | `ECONNREFUSED` and `EHOSTUNREACH` are exact. The rules cost 1 to 2 µs per round trip, and the Python prototype 140 to 270 µs per `connect`. |

The prototype let nftables decide whether the server itself listens on the destination. Its `socket` expression also finds a
`TIME_WAIT` socket and then fails the match, which would send an internal connection to the host. So the sidecar decides for TCP, by
`sock_diag`. UDP needs no tproxy: the queue already delivers the payload, and a raw socket injects the answers.

The rules are encoded by hand, in 200 lines. The crates for nftables need libnftnl or libclang, and the `nft` program may be absent.

`Route` in `outbound_tcp.rs` is where a connection through a gateway would branch off.

## Differences that remain

A second interface with the server's address would let programs find one, and was left out. That address, and any fixed MAC address, is the same in every
instance. A library that derives a node id from them would then produce duplicates silently, where it now fails or takes a random id.
Other users' ids, root's rights over the host and setuid programs cannot be given to a user namespace without privileges.

## What it cost

- Other ports of the server are no longer on the host, so `--expose` was added.
- A pid that the server reports means nothing on the host. Two tests sent signals to pid 2.
- The sidecar's reserve of descriptors rose from 64 to 96. With 64, a readdress failed at a limit of 200.
