# Powering off a host that died with a gateway

## Problem

A silent host and a silent gateway may be isolated together and still serving, so no timeout may end their fence. In release
0.1.0 the host's services stayed down until an operator removed one of the two. The goal was 10 s without an
operator, also if the leader dies at the same moment.

## Options

| option | result |
|---|---|
| Leases: a gateway that loses control stops serving | Rejected. It breaks the promise that the data path needs no quorum, and makes safety depend on clocks. |
| Power off the gateway | Rejected. It may be cut off only from control, with tens of thousands of healthy clients. |
| Power off the host | Chosen. Its holders are to be fenced anyway, and it frees their addresses. |

The weakness of the choice is a host whose management controller died with it. Then the command never confirms, and
an operator is needed as before.

Exit status 0 alone would be a weak confirmation, because power tools commonly return once a request is accepted. So the
command must also print `off`. The confirmation covers only the instances that had started before the command did, in case
the host boots again before it commits.

The start of each run is committed first. That puts it in the audit trail, and keeps a series of elections from
resetting the rate limit.

## Result

`test_fence_command_recovers_from_the_loss_of_a_host_a_gateway_and_the_leader` kills the three together, with default timeouts
and a script that confirms at once. The expected time is an election of up to 1.2 s, two timeouts of 3 s, up to one
heartbeat of 0.5 s, and the launch: about 7.7 s. A debug build, on a machine with a load average above 100 on 32 cores,
answered a client after 7.7 to 7.8 s in five runs. A real power switch adds its own time, so it has about 2 s within the goal.
No real management controller was tried.
