# A template literal hid a Node import, so the policy deployed a replaced module

**Found by** an independent tester of fixes, a model.

**Symptom.** A program had `` `Disallow: /*.json` `` before a `require`, and a comment after it. The reshuffle policy
deployed the overwritten module without a canary. Release 0.3.0 did not.

**Cause.** The [removal of comments](comment-makes-data-file-a-program.md) skipped quoted strings, but not template
literals.

**Fix.** It skipped those too, which [was not enough](backtick-hides-import.md).

**Cost.** None measured.

**Test.** `digest_covers_each_form_of_a_literal_import`.
