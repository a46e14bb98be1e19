# Changed tests of 0.6.0: deadlocks

| test | change | as strict? |
|---|---|---|
| `it_gives_way_also_if_each_survey_shows_another_cycle` | Its scene has a lasting and a changing cycle. Surveys [now show the lasting one](../decisions/1200-the-oldest-cycle.md), so the planted bug `GivesWayOnlyInTheSameCycle` has nothing to act on there. That scene still runs with its seeds and limits. A second has only the changing cycle, must pass too, and catches the planted bug. | Yes: one more scene, and the same bug is caught. |

An independent review has read the change, and agrees.
