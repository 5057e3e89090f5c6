# An evacuation deployed an overwritten program to an adapter service without an image

**Cause.** Only a holder with namespaces told control of its adapter. Control took any other for an event handler, whose evacuation deploys the
files on the target as a trial. The same happened when only the target lacked image support.

**Fix.** The report of the adapter no longer implies an image. An evacuation that finds another program is refused with the remedies.

A forced evacuation and a holder that must exit still deploy it. Their alternative is a takeover, which starts the same files and also loses all clients.

**Test.** `only_a_forced_evacuation_deploys_a_replaced_program_to_an_adapter_without_an_image` and `test_evacuation_deploys_no_replaced_program_without_namespaces`.
