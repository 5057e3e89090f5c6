# The name server closed all but 16 concurrent TCP connections

An independent tester of known issues, a model, found it. 8 of 24 resolvers got no answer.

**Cause.** The limit was a constant that suited 1,024 descriptors.

**Fix.** It is 1/128 of the descriptor limit, from 16 to 1,024.

**Cost.** Up to about 5 MiB for each listener.

**Test.** `concurrent_tcp_resolvers_are_all_answered`.
