# Hosts that shut down together moved their services onto each other

Found by an independent tester of the operator's tools, a model. Both commands succeeded, and 8 of 12 services were lost at the
power-off.

**Cause.** `agent --stop-instances` told control nothing, and listed the instances once.

**Fix.** It locks a file, which the agent reports in its heartbeats. The host gets no instance meanwhile, and is the last choice
for five minutes. The command scans until no instance is left.

**Cost.** The command takes one second longer.

**Test.** `stopping_host_gets_no_service_and_stopped_host_is_the_last_choice`.
