# A comment made a data file part of a Node program

An independent tester of fixes, a model, found it. A comment said ``from `./scores.json` ``, the file changed, and the
reshuffle policy no longer moved the service.

**Cause.** Any `from` before a quoted name counted as an import, also in comments and messages.

**Fix.** Comments are removed first, and `from` must end an `import` or `export` clause.

**Cost.** None measured.

**Test.** `comment_or_message_adds_no_data_file`.
