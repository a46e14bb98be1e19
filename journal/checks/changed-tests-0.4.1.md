# The last changes to tests in 0.4.1

[The audit](audit-of-0.4.1.md) has the earlier ones. These four failed in the first run of all tests together.

| test | why it failed | change | second reading |
|---|---|---|---|
| `space_stays_flat_over_three_spans_of_retention` | The runs had 1.165 times the kept rows, beside rival flushes. | None to the test. Retirement begins at a twentieth, not a sixteenth. Of 20 further seeds, one failed before and none after. | No bug found. |
| `a_reader_that_the_last_leaf_outruns_takes_a_snapshot` | In one of its two seeds the reader now catches up by itself. | Eight seeds, of which seven must be outrun. | A first version asked for two, and was refused. This is the reader's proposal. |
| `known_issue_a_silent_home_holds_up_no_others_…` | The issue no longer showed with logs of half the size. | That case must now pass. The issue shows with a quarter. | Likewise. |
| `drivers_pass_their_checks` | It had just begun to demand a late listener's reason, which libpq can hand over as a notice. | It takes a notice too. In 50 trials the reason came every time, 40 times as a notice. | None. It is stricter than in 0.4.0. |

The same reader accepted the changes to `check_fork` and `fuzz_greetings`.
