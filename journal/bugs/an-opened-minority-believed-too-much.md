# An opened minority believed too much

An independent review found these before any release had `sites open`.

| what happened | why | mend | test |
|---|---|---|---|
| The old majority's disks were taken back, with the pages of another history. | A disk is asked for its history only if its server has restarted. The tests had cut their power, and never only their links. | The new record names none of their servers. | `disks_that_were_only_cut_off_are_kept_out_too` |
| A log was cut short in silence, so that pages could hold half of a commit. | A seat is online before its rings are refilled, and denies what it has missed. The minority's seats were believed regardless. | They keep the epoch of their last change, and deny only blocks after it. Otherwise recovery stops. | `a_seat_that_has_only_just_returned_does_not_cut_a_log_short_in_silence` |
| The old history prevailed again after 64 cold starts or restarts of a voter. | The fork that named it was dropped like any other. | That fork is kept. | `a_history_that_broke_away_prevails_after_any_number_of_forks` |
| A slot's client that had followed the majority would pass over new commits (by reading). | Its position is refused only until the feed has grown past it. | A slot stores its timeline, and is lost on another. | `a_slot_is_lost_when_a_site_is_opened` |
| A standby's minority could be promoted onto a timeline that its majority had used (by reading). | It kept its own. | It draws a new one. | none |
