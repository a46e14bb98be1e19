# Tests that the fixes to membership changed

An independent review found:

| change | verdict |
|---|---|
| `cluster::testing::Shape::new` turned the rests between short lives off, after `takeover::each_operation_*` had waited over its 60 s with rests of up to 64 s. | **Less strict, and partly undone.** The faults were as dense as before, so safety was tried no less. But bounds on rejoining were checked with a setting that production lacks. The rests now end at 32 s. That test and the cluster's own simulations (`harness::start`) have them again, and pass with their limits and seeds as they were. The other tests from storage to SQL still run without, since rests would thin out their kills. Those of whole instances always had them. |
| `voting::a_slot_belongs_to_the_highest_incarnation_*` | **As strict.** It demanded that a newcomer hide a member, which was [the bug](../bugs/instance-started-twice.md). It demands the reverse in both orders, the old order among newcomers, and that a fenced life gets no slot. |
| `fixture::PROMPT` has a clear lane, and `SILENT` an untried one. | **As strict.** They are new fields, and no assertion changed. |
| `lasting::whatever_else_stays_broken_*` gives the operator's word when one of four disks is lost, it voted, and all others restart. | **Weaker in that one case, as [the fix for old vote disks](../bugs/old-vote-disk-loses-commits.md) requires:** serving there could lose commits. Every other case demands service unaided, as before. |
| `verdict::tests::a_cold_start_goes_on_only_if_*` | **As strict.** The operator's word moved from the settings to the evidence, and the cases are the same. |

Of the fixes for impasses, slow links and lost lanes, another review found:

| change | verdict |
|---|---|
| Two `known_issue_` tests in `late`, and `sick::a_node_without_a_mesh_is_out_within_four_seconds`, became plain. | **As strict.** Their bodies are the same, and the last has four seeds for one. |
| `one_end_of_a_slow_link_goes` moved to `links`. | **Stricter.** Its seed 0 is the old case. It demands which end goes, within 3.5 s rather than 20, and that it stays out. |
| `churn::a_member_whose_tasks_wait_for_each_other_is_evicted` | **Stricter.** The same deadlock, within 3.5 s rather than 20; the others must stay, and it must work again. |
| `fixture` has new fields, and `drains::Clients::finish` is public. | No assertion changed. |

Changed with [the later fixes](../bugs/a-sick-instance-stayed-too-long.md):

| change | why |
|---|---|
| `stalls::known_issue_an_instance_is_back_ten_seconds_after_its_crash_loop` became `an_instance_rests_for_longer_after_each_crash_and_for_half_a_minute_at_most`. | **The test was wrong.** P31's 10 s are for the side that has lost a cut, once that is repaired. Nothing repairs a crash loop in the cluster's sight, and the customer wants such an instance to rest for longer each time. The new test demands each rest to within a second, from both sides. |
| Four `known_issue_` tests became plain, in the cluster's `links`, the storage's `lanes`, the pages' `churn` and the instance's `lanes`. | Each has its old case as a seed, and the same limit or a shorter one. Three new ones show what is left. |

An independent review checked both. The crash-loop test **was wrong**: P22 lets a sick instance rest for up to 4 min, the customer asks for rests that grow, and P31 speaks of cuts.
Its successor is **stricter**, with a bound on both sides. The four are **as strict**: each keeps its fault, and its limit or a shorter one.

Changed with [seed 3000700](../bugs/seed-3000700.md) and the known issues that were mended beside it:

| change | why |
|---|---|
| The wait for the operator who changes disks was 90 s, in every simulation that has one. It is 45 s, plus the planned bytes at the drawn rate, plus 1 s for each move that has ended, up to one for each planned extent (`disks::await_operator`). Clients keep their 90 s. | **The test was wrong:** a seed draws rates and sizes that alone need over a minute. The new wait is longer only for work that was planned and done. It is shorter for small changes, and a standstill now fails after 30 s. |
| The known issues of a disk behind late heartbeats, and of a mesh beside a node that hardly runs, became plain. | Each has its old case as seed 0, and the same limit. The first now holds every payment of 20 s to it. |

A further independent review checked these two.

| change | the review found |
|---|---|
| the wait for the operator | The old one **was wrong**, as a seed's rate alone can need longer. The new one was **looser in one way, now mended**: it took the rate from the cluster's own report, so a change that ignored the rate it was given earned time by that. It now takes at least the rate that was asked for. It still trusts the planned bytes, and lets a large plan be slower than before, which nothing forbids. In about 70 seeds its limit was 56 to 149 s, and the wait at most 16. |
| the two former known issues | As strict: the same faults, and the same limits. |

`histories::start_idle` now takes its pairs of mirrors from a number of disks. An independent review found that the older tests get the same six disks and three pairs.
