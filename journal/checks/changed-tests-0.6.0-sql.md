# Tests of SQL that changed in 0.6.0

None is a fault test. All are in `crates/conclave/tests/compatibility`.

| test | change | as strict? |
|---|---|---|
| the known issues of `xid8`, of a string beside a domain, of a view's whole rows and of cast rows in a formula | Deleted. Their statements, or ones of the same kind, are in `transaction_ids`, `stored_texts` and `domains_within`. | Yes: each must now get PostgreSQL's answer or 0A000. |
| the known issues of literal times, a routine's cursor, mistakes (two tests) and the regression SQL | They are documented differences, and ordinary tests. The far date went to `beyond_ranges`. | Stricter: each demanded only some difference, and now also names our answer. |
| `shared_types`: `ON CONFLICT` on three indexes with a former meaning | Such indexes are now refused, so the test spells them as the hints say. Two of the old spellings moved to the fixture `0.5.0/former`. | Yes, but for `nullif` of a `name` under `ON CONFLICT`, which no test has now. |
| `whole_rows`: the view `unspread` | It is now refused, although its answer was right. | No: the refusal goes by the construct. |
| `domains_within`: a `UNION` of an array of a domain with `array_agg` of a `lag` | It is now refused, although its answer was right. The binder loses the domain through `lag`. | No, for the same reason. |

## An independent reading

| test | verdict |
|---|---|
| the four deleted known issues | As strict. Each statement, or one of its kind, must now get PostgreSQL's answer or 0A000. |
| the five known issues that became differences | Stricter. The far date is in `beyond_ranges`. |
| `shared_types`, `whole_rows`, `domains_within` | They were weaker: nothing showed any more that those texts give the right answer where 0.5.0 has stored them. The fixture `0.5.0/former` now has all three (`labelled`, `unspread`, `lagged`), with the answers of 0.5.0. Only new texts are refused. |
| session `repeatable_read` | Only added to. |

The reader then changed two cases of `results.sql`, and nobody else has read that: a plain `numeric` into a domain, and a `ROW(…)` into a column of a row type, must now get 0A000 and not PostgreSQL's 42804.
Both still fail. The binder cannot tell them from values that have only lost their type.
