# Wrong answers that PostgreSQL's regression SQL pointed to

Every differing answer of [`scripts/regress.py`](../decisions/261-what-others-sql-found.md) was read, and every statement that only one side accepts. The worst bugs showed there only as errors,
and gave wrong values once the example was varied.

| how it showed | cause and fix |
|---|---|
| In a routine in SQL with an `OUT` parameter before an input, `$2` was null or another argument | The numbers counted all parameters. In SQL they count only the inputs |
| `count(t.*)` and `to_json(t.*)` took a column or a variable named `t` | The parser dropped the star. It is now an expression of its own |
| `schema.table.column` and `label.record.field` read the innermost table or record of that name. So `DELETE FROM archive.t WHERE EXISTS (SELECT FROM public.t WHERE public.t.id = archive.t.id)` **deleted every row** | The parser dropped the first of three names. It is now kept |
| In a routine in SQL a parameter hid a relation of its name | The relation comes first, as a column does |
| With the user's `round(float8, int)`, `round(1, 1)` and even `public.round(1.5, 1)` called the built-in one | A routine won only by an exact match. Now the two compete, a schema decides, and stored texts name the one that was meant |
| `pg_sequences.last_value` was always null | It reads the sequence |
| `generate_series` in a `CASE` or `COALESCE` multiplied rows | 0A000, as in PostgreSQL |
| `USING` showed the left value where PostgreSQL shows the equal right one; `current_schema` passed over `pg_catalog` | As in PostgreSQL |
| The last digit of a variance of numbers with over 8,191 decimals | 0A000 |
| Misplaced defaults and `VARIADIC`, a result type against `OUT`, a window defined twice and contrary deferrals were accepted | PostgreSQL's errors |
| `GROUP BY (a, b)`, `localtime(3)`, a label `outer`, some conditions' names, changes of the catalog, user mappings and others got 42xxx | They work, or get 0A000 |

The numbers of parameters, and the plainest cases of the user's overloads, were found and mended by a second review at the same time.

**Test.** `written::regression`. Each of its groups differed on the program before.

**Cost.** A call that fits both the user's routine and a built-in function of any type gets 0A000, unless its arguments are texts.

| of 39,463 statements | 49c9f45 | after | after [its relatives](written-and-passed-over.md) |
|---|---|---|---|
| another answer | 206 | 220 | 219 |
| accepted, though PostgreSQL rejects it | 107 | 94 | 93 |
| another error | 117 | 109 | 107 |
| refused with another code than 0A000 | 150 | 124 | 118 |

More answers differ because more statements run: 17 more views are shown as they were written.

After [the accepted mistakes](mistakes-were-accepted.md) the counts were 219, 93, 103 and 119; two of the last are joins that ran out of time on a full machine. An independent review read the other answers again,
all but the texts and flags of views, and every accepted statement. It found no wrong value of a table. `has_table_privilege` with a misspelt privilege was the one that it mended.

**What is left** (`known_issue_some_of_postgresqls_regression_sql_differs`):

- *Answers.* Three quarters describe the catalog: views as they were written, no changes through views, no built-in functions, sizes or statistics, plain types in `information_schema`.
  The others are a whole row's type, the isolation level, the administrator's and the database's names, ties, gaps in sequences, the order in which rows change, and what follows from a refusal or from the next kind.
- *Accepted.* A `regclass` literal that no row needs is not looked up. Bodies in SQL are checked when they run. Options that we drop are not checked, nor is what only PostgreSQL's
  storage forbids: `CONCURRENTLY` or `VACUUM` in a transaction, `FREEZE`, a new label of an enum, a column `xmin`. None gave a wrong value.
- *Other codes.* A fifth are roles that change the schema (42501). The rest are rare syntax, missing columns of the catalog, our limits, dates beyond a timestamp's range, and joins that ran out of time.

## Release 0.4.1

With the SQL of 15.18 it had 252 other answers, and accepted 121 statements that PostgreSQL rejects. All were read again, but for the texts of views, `information_schema` and the catalog's checks of itself.

| kind | outcome |
|---|---|
| One column under two aliases in grouping sets; `REPLICA IDENTITY USING INDEX` and `NOTHING` | 0A000 |
| Ties in an order or a window; gaps after a failed insert; a `DELETE` whose trigger fails only in PostgreSQL's order of rows; a constant `1/0` in a branch that is not taken | They stay: PostgreSQL promises none of these. |
| A published table without a key can be updated; a new label can be used at once; `COPY` out of a view or a generated column; lone surrogates in `json` pass `->` unchanged | They stay accepted. Each does just what it says. |
| The catalog, `EXPLAIN`, the text of a `ctid`, options of storage, and what follows from a refusal | They stay. No row of a table depends on them. |

Text that sorts by its bytes is PostgreSQL's own answer in the locale that `lc_collate` shows. Any statement that names another is refused. A plain dump names none, so nothing can notice it; `docs/migrating.md` has the check.
A routine's date under another `DateStyle` is refused like its other literals (`written::literal_times`). Only a function in SQL that PostgreSQL has inlined into a kept plan differs, and there its own answer depends on the plan.
