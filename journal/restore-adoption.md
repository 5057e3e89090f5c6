# Adopting live holders after a restore

## Problem

A restore kept a holder only at the backup's epoch. With a reshuffle every 10 minutes, almost no backup is that recent:
after one round of readdresses, a restore reset 10 of 10 healthy services. Services that were created after the backup
were stopped as unknown.

## Options

| option | result |
|---|---|
| Let each instance report its placement | Rejected. A fenced holder that never learned of its fence would report too, and programs built on 0.1.0 cannot. |
| Merge each gateway's routes into the map as they arrive | Rejected. Agents and gateways would act on a half-merged map, and kill or drop what a later answer names. |
| Keep the backup aside, collect the nodes' views, and restore once | Chosen. |

A gateway's view is a consistent copy of the lost map at one version. So no merge by service is needed: the view with the
highest version has the highest generation and epoch of every service, and every fence and deletion that any gateway
knows. Its roster also names the gateways that registered after the backup.

Routes name no hosts, and a shared pool does not reveal them, so agents list their instances too. They also know the
command of a service that the backup lacks.

While it waits, control fails every watch. To the data path that is one more outage of control, which it already
survives, and it holds back nodes of release 0.1.0 as well. The price is that a dead gateway stops all changes until an
operator removes it. A restore has an operator at hand, and `status` names the gateway.

An adopted holder must still confirm that it is active, as one from the backup always had to.

## One rule for every restore

The design above still destroyed live things in five ways: a holder that had moved behind stale gateways (the fault matrix's
only failing cell), the holders of an agent without its disk, later definitions and the policy, ended matches, and later
revocations. Fixing each case would have left the next, so the rule is now general: **nothing alive changes without force.**

| option for holders that no gateway names | verdict |
|---|---|
| Agents list placements, as [fault-matrix.md](fault-matrix.md) proposed | Not enough. A readdress has a new link secret, which no agent sees. |
| Instances report their own placement | Still rejected: a fenced holder would claim the service. |
| Instances report the last *route* that control sent them | Chosen. A route has a version, so the newest of all gateways and instances wins, and a known fence beats its victim. It needs no answer from the event loop. |

An instance runs users' code, so its route counts only for its own service, with numbers that the lost cluster could have issued.

The remaining cases are not listed in code. The adoption and the dry run are applied to a copy of the map,
and the result is compared with what runs. So the dry run cannot differ from the restore. A live instance that would be stopped blocks
the adoption, and with it all changes, until the operator forces it. That is a cost in time, where the alternative loses state.

Refusing a whole restore that differs from a live service was rejected: its usual purpose is to recover one deleted service, and
force would then become a habit. It adds what is missing and lists the rest.

A warning about later revocations would have been cheap, but leaves the key valid. Agents keep a copy instead. It arrives
with their inventories, so a revoked key works between the start of the new cluster and the first agent's answer.

Instances of release 0.2.0 do not answer, so with them an adoption takes the whole `outage_timeout_ms`.
