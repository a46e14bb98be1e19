# Changed tests of 0.6.0: homes and locks

A second reader's verdicts are [below](#the-second-reading).

| test | change | why |
|---|---|---|
| `one_fight_takes_back_only_the_ranges_of_its_home_and_a_second_takes_all` | It is now `a_fight_takes_back_only_the_ranges_of_its_home_until_half_of_the_homes_have_lost_one`. | [The rule has changed](../decisions/1100-the-hub-is-never-blamed-for-a-fight.md). |
| `whoever_loses_at_its_origin_goes_to_the_hub_and_takes_effect_once` | It runs seeds 0 to 63, not 0 to 3. | Its answers were right, but its probe is reached in one seed of six, so four seeds miss it after half of all changes of schedule. |
| `neither_writers_nor_other_migrations_starve_a_migration_or_fail_it` | The planted bug is looked for in up to 1,500 seeds. The seeds that must pass are the same. | Three seeds had been picked by hand, and have other histories now that locks follow their user. |

The last two would be better if they forced their fault at a probe.

## The second reading

1. It is as strict for the new rule: the ranges rest, come back, and all are gathered when every home fights. The border at half of the homes, which its name gives, is not tested.
2. It is stricter on answers, as the old seeds are among the new. The probe may now be reached more rarely without notice.
3. It is as strict. `catch_bug` also runs the seed that it finds without the bug, so the fix is still tested on a history that needs it.

`a_purge_of_thousands_of_rows_takes_no_leaves_from_their_home` has changed too. It has a third purge within the same limit on pages, which is stricter.
