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
