# Stored definitions keep their meaning, and new ones may not have a second

**The problem.** Checks, indexes, generated columns, defaults and views are kept as text, and bound whenever they are loaded. Rows rest on what the text meant, so each earlier mend of the binder was switched off for stored text, even for new text.
An independent review ran four such texts beside PostgreSQL 15, and each differed. A generated `nullif(r, 0::float8) / 3::real` stored 0.3333333333333333 for 0.3333333432674408.

| option | verdict |
|---|---|
| Mend stored text too. | No. An index would miss its own rows, and a check would change under its table. |
| Store with each text the release whose rules it follows. | It gives PostgreSQL's answer and no refusal. But every text needs a new format and a level, both meanings stay for ever, and a dump loses the mark. Not built. |
| Bind both ways, and compare the bound expressions. | The first plan. By reading, it misses cases: a formula is bound without the catalog, so a domain's rounding is absent from both, and subqueries compare by address. Not built. |
| **Bind once more, strictly.** | Chosen. Each place that gives a former meaning calls `admit_former`, which is an error in a strict binding, and has a hint of its own. |

Every new definition must pass the strict binding: also a copy by `LIKE`, and a formula whose column gets another type. `conclave upgrade finalize` runs it on all stored definitions, and refuses while any fails.
A restore or an offline upgrade of older data ends at level 5, so a cluster at level 6 has no former meaning. A release that no longer serves level 5 can delete them.

**The cost.** The refusal goes by the construct, and not by the values. `nullif(rate, 0)` of a `real` is refused in a formula even where both meanings would give the same result. The hint names the cast that settles it.
A routine's body is no stored definition in this sense. No row rests on it, and it gets each mend as a query does.
A trigger's condition was treated so at first. But a new refusal then failed every write to its table after the upgrade, so it is spared those, and `finalize` names it.

**Tests.** compatibility `stored_texts`; upgrades `former_meanings`, on a backup that 0.5.0 wrote, with the answers of 0.5.0.
