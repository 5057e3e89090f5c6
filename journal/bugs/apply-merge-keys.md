# `apply` refused a file with over 10,000 merge keys

Found by an independent tester of the operator's tools, a model. The file had 12,000 services and 0.9 MB.

**Cause.** The YAML parser's default budgets are below the documented 20,000 services and 8 MiB.

**Fix.** The budgets for merge keys, aliases, anchors, nodes and events follow the size limit.

**Cost.** None.

**Test.** `largest_call_may_use_merge_keys_and_aliases_in_every_service`.
