# A backtick in a regular expression hid a Node import, so the policy deployed a replaced module

**Found by** an independent tester of the clients, a model. A nested template did the same. Release 0.3.0 had neither bug.

**Cause.** The agent removed comments before it searched for imports. Without a parser it paired the wrong quotes, and took a
` /*` in a literal for the start of a comment. [Skipping templates](template-literal-hides-import.md) only changed the inputs that failed.

**Fix.** Nothing is removed. The pattern searches the whole source, and allows comments between the tokens of an import.

**Cost.** As in release 0.3.0, an import that is commented out counts. If its file changes, the policy only readdresses the
service until a rollout. Two such cases left `comment_or_message_adds_no_data_file`. Prose that names a file still adds none.

**Test.** `digest_covers_each_form_of_a_literal_import`.
