# A report got 57P03 beside a writer of many leaves

**How it showed.** In two of nine seeds of `a_leap_misses_no_row_beside_deletes_and_flushes`, which an independent review wrote. A wave of the reader's instance outlasted its patience
over a hundred times, until the request was given up as overdue. No scan had leapt by then.

**Still open.** The cause was not found, and no fix was tried. The reader had not tried to keep its leaves (`Forest::keep`). The waves may be those of its instance's upkeep.

**Test.** `reports::known_issue_a_report_is_not_refused_beside_a_writer_of_many_leaves`.
