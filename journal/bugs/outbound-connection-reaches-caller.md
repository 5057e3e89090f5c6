# A connection to another program was answered by the calling server

Found by an independent tester, a model.

**Symptom.** A server that listened on its destination's port number got its own request, if its machine also had a gateway or `ip_nonlocal_bind = 1`.

**Cause.** The sidecar took a successful `bind` of the destination's IP for "the program names itself".

**Fix.** The IP must be on an interface of the host, no listener of the host may have the address, and a listed destination must also be
the address of the hostname.

**Rejected.** Letting every listed destination win. A wide entry such as `10.0.0.0/8` also has the host's own address, so a server that
connects to its own hostname would be refused. The exception leaves one case: a destination at the hostname's address, on the server's own port, while it is down.

**Test.** `test_destination_on_the_port_of_the_server_gets_the_connection`.
