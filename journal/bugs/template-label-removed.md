# An update of labels took a match out of its template

Found by an independent tester of the operator's tools, a model. `template delete` then succeeded while the match ran.

**Cause.** The update replaced `splice.template` with the other labels.

**Fix.** An update keeps that label.

**Cost.** None.

**Test.** `update_of_labels_keeps_a_match_in_its_template`.
