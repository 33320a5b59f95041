# A fence ends with its epoch

**Decided:** rule F2 is deleted. It made a fence hold in the epoch that a handover begins, and made `recover` fence that epoch's joiners before it signed anything. The code is in `admin/src/recover/`.

F2 served a recovery that went on from a handover and skipped the epoch that it began. That epoch then had to save nothing. Under rule F5 the order only completes the handover, and each successor is fenced and recovered by itself.
So whatever the successor saves meanwhile is kept, like any other save before a fence.

Nor did F2 promise anything beyond f faults and a site. With at most f survivors, the missing members and the joiners are a quorum of the next committee without them.

**The models.** The first has no second recovery, so it reported a lost save without F2. It now leaves the next epoch to the second model. There the members vote in that epoch until it is fenced, and no property fails in 622,328 states. Without F5 it loses a save.

**The tests.** Four asserted F2 itself. Three required that a save in the revealed epoch is not answered until the recovery ends. They now require that it is answered, and as before that it is kept.
The fourth required that no order is signed while a joiner is unfenced. It now allows the order that only completes the handover.

**What we looked at, and kept.**

| rule or check | why it stays |
|---|---|
| F8, withdrawing moves | A handover's order shows only once it is used, so a named server may still hold one. |
| The refusal of a ring that is behind the catalog | It covers a handover that the plan counted on, and that was then passed over. |
| Accounting for a successor's members in the plan | The operator must see the risk before anything is fenced. |
