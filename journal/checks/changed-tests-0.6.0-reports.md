# Changed tests of 0.6.0: reports beside unposted splits

Both were changed after they had failed, when new schedules gave their seeds other histories. The bug behind them is open, and was not touched.

**`a_check_catches_up_with_a_table_that_outgrows_the_caches`** gave two seeds 5 s each, and seed 1 now takes longer. Of seeds 0 to 15, three miss that limit on 0.5.0's code, two on e53dcac4 and four now,
so the test demanded of two seeds what a known issue denies of one in five. The four late checks end in 5.5, 5.7, 5.7 and 12.8 s.
It now runs all 16 with the same load. Each must be sound and end within 20 s, and nine must keep the 5 s. **That is looser for any one seed,** and covers eight times as many.
`known_issue_a_check_keeps_its_pace…` demands the 5 s of all 16, and is expected to fail.

**`known_issue_a_slow_report_ends_before_last_leaves…`** no longer failed. On 0.5.0's code one of 16 seeds does. It is an ordinary test now, with the same seeds and limit.
`known_issue_a_slow_report_keeps_its_pace…` still shows that bug.

## Since [readers guess the missing leaves](../decisions/953-readers-guess-unlisted-leaves.md)

`a_check_catches_up…` again gives each check 5 s, as in 0.5.0, with the same load, and now in all 16 seeds. It takes the place of `known_issue_a_check_keeps_its_pace…`.
`a_slow_report_keeps_its_pace…` is an ordinary test, with the same seeds and limit.

Other tests that changed with [the check in parts](../decisions/952-a-check-in-parts.md): in odd seeds the whole-stack runs have all instances share their checks, with the same verdict.
Those of `session`, `compaction` and `runs` call the new steps in place of `Engine::check`, `Compactor::check` and `Run::verify`, and assert the same.

**Second reading,** by [an independent review](independent-review-of-scale-0.6.0.md), of `reports.rs` against that of 0.5.0 (9fa9dd2c). The looser form is gone. Every load and limit is as it was, one test has 16 seeds for 2,
and two that were expected to fail must now pass. The tests of `session`, `compaction` and `runs` assert what they did, and one also counts the blocks. All are at least as strict.
