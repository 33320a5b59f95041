# Dividing a quota

**Decided:** only a project's first ring divides its limit, after a recount in which every ring is closed. No client computes a share. This holds: rules W10 and W12 to W15.
The code is in `execution/src/recount.rs`, `execution/src/room.rs`, `proof/src/files/room.rs` and `server/src/propagation/recount.rs`. The model is `spec/quota.py`.

## The problem

Whoever set a limit read each ring's ledger, and named each ring's share. Those figures were old when they arrived. Four bugs came of that, and each patch bred the next:

| bug | what happened | the patch before it |
|---|---|---|
| [KH20g](bugs/KH20g.md) | 150 bytes under a quota of 100 that was set again unchanged | the command divided again, up to 16 times |
| [KH20i](bugs/KH20i.md) | a ring with room refused a save of one byte while another was down | a mark of being overdrawn, which any writer could clear |
| [KH20j](bugs/KH20j.md) | each split lost a byte | a list of every cut, to divide a late share afterwards |
| [K60b](bugs/K60b.md) | a recovery left one gift of room in two rings | none |

## Options

| | for | against | |
|---|---|---|---|
| A soft quota: each ring adds the others' last totals to its own | deletes twice as much | a project passes its quota in normal use | rejected: a quota stays hard |
| Each ring keeps its old share until it is shown that all have the new one | no pause when a limit rises | a client still divides by old figures, and a recovery is not covered | not built |
| A recount, in which a ring reports only once it has shed the other half of any split | the simplest sum | see below | modelled, and changed |
| A recount, in which a ring reports at once what it stores | no wait | needs the range that was counted | **chosen** |

**Waiting for shedding was the first design, and looked like a pause of seconds.** A half sheds 2,048 entries a second. So a ring of 10 million versions needs 40 minutes, and the project could not have grown for that long
if a limit was set, or a ring recovered, just after a split. That is when a project is busiest. Now a count is taken in the step that applies the recount, and never changes.
It includes what the ring has yet to shed, so those bytes are counted twice, and come back as credit when they are shed. Bytes of a *later* split must not come back. The count's range tells the two apart.
A constant count also needs no gifts added to it, and there is only one set of counts that covers the project.

Four more choices:

- **One limit, not two.** The quota and the cap were divided and moved separately. Only the lesser binds, and only the first ring needs its value. That halves the requests of a save that needs room.
- **A split halves the credit.** Giving the upper half none is simpler by one field. But then every writer in that half is refused at once, and all go for credit together. The lower half keeps the odd byte.
- **The first ring hands out the room when a recount ends.** Otherwise each later ring's first save would need the first ring and the catalog.
- **Credit still moves between any two rings.** Going through the first ring would be two moves for one.

The members show accounts with the certificates that writers already used. Their f+1 words, as in W4, would not need the catalog, but would be a second way to do one thing.

## Recoveries

The first plan was an order by which `recover` has every limit counted again. That is one more thing to sign and to forget. A ring knows by itself that its era is new.

A recovered ring cannot just wait for the next recount in its log. It may have applied that very recount before, and then given its credit away, and lost both. Applying it again would take the same gifts twice.
So the first ring notes each era that it has heard of, and the ring waits for that note. The model's `W15-heard` shows the run, in six steps.

A project's log was numbered by epochs, and a recovery that drops two handovers uses those again. A later ring then took the new recount for an entry that it had. The numbers now rise with the era too.

## What the model found

It has 333,000 states in seven scenes, and takes about 20 s of processor time.

- **A stall that the design had.** A closed ring could give credit to another closed ring, and the members move credit only to the first. If the writer then stopped, the first ring stayed in debt for good, in a project that was within its limit. A closed ring now gives only to the first.
- **A wrong guess in the model itself.** Its first sum added what each ring had given and subtracted what it had taken. A gift that is taken twice cancels out of that, so three weakenings showed no flaw, and one searched without end.
  It now counts each gift that is on its way.

## Cost

A split project does not grow between a change of its limit and the end of the recount. That is a few rounds of requests after the members' next look at the log, which they take each second. It was not timed. It needs all its rings and the catalog. A save waits up to 20 s for it.
The first ring's account grows by 64 to 104 bytes for each ring, and must fit in a request of 64 KiB. So a project with a limit can have about 500 rings. That was worked out, and not tried.

Old blocks need the old division to replay, which is in the `first_rules` modules. A test pins the roots that the earlier code gave for a run with every kind of step.
