# Judging the checker's adaptations

**Decided:** of the 14 ways in which the checker had become looser, 11 stay and three are tightened. The limit for uploads beside liars is 33,000 ms again. [audit/RESULTS.md](../audit/RESULTS.md#adaptations-of-the-checker) gives the promise behind each that stays.

A model that had made none of them judged them, by the promises' own words.

| adaptation | verdict | now |
|---|---|---|
| In `bursts`, no answer was owed for 15 s after a burst. | No promise allows it: nothing is faulty, and the overload has ended. | Answers are owed at once. |
| In `bursts` after a pause, and in `clocks`, `outage` and `syncfail`, none was owed for 15 s, or until the next calm. | A calm may take 100 s, and P34 says "within seconds". | They are owed after 10 s, or from the calm if that is sooner. |
| In `shortage`, none was owed until the next calm. | The same. | The same. |
| A late expiry was judged only until a run first had more than f faults. | P7 excuses only the time for which the ring did not run. | Only that time is left out. |
| `faulty_members_cost_pushed_files_no_more_than_pulled_ones` allowed 33,548 ms, after it had failed at 33,000. | No promise gives a time, so none allows the rise. | 33,000 ms. It takes 31,000. |

The first two rows were one adaptation. Ten seconds is our reading of "seconds". `harsh` still owes nothing until its calm, as it always has.

The six scenarios that these touch were then run once each on 30d0e7b7, and no tightened rule failed. The first judgement of `clocks` showed 29 breaches, which were the checker's own: the 10 s of one round ended inside the next round's faults. The same record held once that was mended.

`shortage` broke P190, under a rule that had not changed. That is PC15.

The rule for `sync` excuses any save over a delete, also of a file that the folder had synced. The manual says that such a file stays deleted, and no listed promise does.
