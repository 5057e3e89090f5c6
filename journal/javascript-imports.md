# Finding the imports of a JavaScript file

**Problem.** A regular expression found the imports, also in comments. `// Not require('./scores.json')` made a data file part of the
program, and each change of it stopped the reshuffle policy's moves. Two attempts to remove comments first
[hid real imports](bugs/backtick-hides-import.md), because only a parser knows whether a `/` starts a regular expression.

The agent is built with `panic = "abort"` and reads files that it does not control, before a start that has a timeout.

| option | finding |
|---|---|
| `ress` 0.11, a lexer | Light, but its source has about 150 calls that can panic. It guesses at `/`. Read, not built. |
| `oxc_parser` 0.146 | Recursive descent, and no depth limit was found in its source, so deep nesting would abort the agent. It needs nine more `oxc` crates. Read, not built. |
| `tree-sitter` with the TypeScript grammar | Chosen. It does not recurse: 100,000 nested arrays parse. It adds four crates, and one grammar serves both languages. |

**Measurement.** The 2,253 files with an import in the TypeScript library's `node_modules`, 14 MB, in a debug build on a loaded machine:

| | regular expression | parser |
|---|---|---|
| Time | 0.73 s | 3.6 s |
| Imports that only it found | 1,266 | 0 |
| Files that it could not read | | 1 |

The parser is too slow for a whole `node_modules` within a start, so packages keep the regular expression, as do files
over 1 MiB and files with a syntax error. That errs toward counting a file, which costs moves and never deploys anything.

**Stored digests.** If the digests differ, the agent also computes that of release 0.4.0, and accepts it. The rules of 0.2.0 and 0.3.0 are
deleted. A service that still has such a digest counts as replaced, as does any whose command names the upgraded `splice` binary,
and the `reshuffle` of the upgrade deploys both.
