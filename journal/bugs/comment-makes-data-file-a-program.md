# A comment made a data file part of a Node program

An independent tester of fixes, a model, found it. A comment said ``from `./scores.json` ``, the file changed, and the
reshuffle policy no longer moved the service.

**Cause.** Any `from` before a quoted name counted as an import, also in comments and messages.

**Fix.** `from` must end an `import` or `export` clause. Comments were also removed first, which [hid imports](backtick-hides-import.md).

**Cost.** None measured.

**Test.** `comment_or_message_adds_no_data_file`.

A comment that contains a whole import needed [a parser](../javascript-imports.md).
