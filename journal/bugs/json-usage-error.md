# With `--json`, a malformed command line printed no document

Found by an independent tester of the operator's tools, a model. A script that parses stdout got nothing.

**Cause.** The parser exited before the option was known.

**Fix.** The arguments before `--` are searched for the option.

**Cost.** None.

**Test.** `test_malformed_command_line_gives_one_json_document`.
