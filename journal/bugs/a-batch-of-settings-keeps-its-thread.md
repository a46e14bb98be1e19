# A batch of settings kept its thread

**How it showed.** An independent review sent, as a role with no grants, 12,000 `SET`s in a session that had 4,000 settings; and a pipeline that
changed the search path before each `Describe` of a wide statement. Each computed on a worker thread for over 15 s, when the review gave up, and saw no cancel.

**Cause.** Only rows and instructions ticked. A step that has neither did all its work uncounted, and each `SET` copies all settings.

**Fix.** Between two steps the fuel that has been burnt is added up, and the session gives way and looks for a cancel as it would between rows; a hub declines.
`SET` burns fuel, a session has at most 512 settings, and a batch also gives way after every eighth transaction.

Three relatives now count their work too: a loop that catches a large error, a lookup by a long list that is repeated for each row, and a short row of `COPY` with
hundreds of wide numbers.

**Tests.** `rights::a_batch_of_steps_that_read_nothing_gives_way_and_can_be_cancelled`; three cases in `hostile::no_text_or_routine_outlasts_a_timeout_by_a_second`.

**Cost.** That limit, beyond which is 53400. An independent review found that it also refused `SET search_path` or a timeout then. It now counts only
the application's own settings (`a_session_that_is_full_of_its_own_settings_can_still_change_ours`).
