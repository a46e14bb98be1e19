# 961. Regular expressions: a library's automata, and PostgreSQL's choice among matches

**Problem.** Schemas and migrations split, test and take apart texts with `regexp_match` and its relatives. We had only `~` and `regexp_replace`, on `regex-lite`.
That library prefers the first alternative, as Perl does. PostgreSQL prefers the longest match, or the shortest if the pattern is lazy, and then divides it among the groups by rules of its own.

| option | answers | against it |
|---|---|---|
| Any Perl-like library, as it is | Differ for `a\|ab` and for most patterns with groups. | Wrong answers, with no error. |
| The same, refusing what might differ | Right. | Most patterns with alternatives are refused. |
| PostgreSQL's engine, in C | Right. | Unsafe code, a stack and a running time that we cannot bound. |
| **`regex-automata` says where a part can end; we choose** | Right. | A parser and the rules of choice are ours. |

**Decision.** The last (`value/src/functions/regular`). Each step of an automaton burns fuel, so a hostile pattern ends with 54000.
Lookaround and back references need more than an automaton, and get 0A000.

**Evidence.** `compatibility/patterns.rs` compares 1,500 generated patterns on 12 texts each, with matches, groups, replacements and splits, and 3,000 jumbles for their validity. None differs.
