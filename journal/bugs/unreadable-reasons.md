# Two reasons were unreadable

Found in an operator's trial by a model.

**Cause.** Masking treated every 6 bytes of an environment value as secret, so `DATABASE_URL=postgres://...` turned a library's
"Postgres" into "P*******". An exit's reason quoted the last 400 bytes of the log, and Node prints an error's message before its
stack trace.

**Fix.** A URL's scheme is not masked, and neither is a word that it starts with. The quote skips the stack frames of Node, Java and Go.

**Cost.** A password that equals its URL's scheme shows in a reason. Other values still mask equal words in a library's text.

**Test.** `name_of_a_protocol_stays_readable` and `quote_omits_stack_traces`.
