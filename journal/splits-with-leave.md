# Splits with leave

**Decided:** balancing cuts a project only with its owners' or the administrators' leave. A ring's size is the sum of its ledgers.
**Status:** holds. **Code:** `execution/src/split.rs`, `consensus/src/replica/size.rs`.

## The problem

[Placing by load](placing-by-load.md#a-boundary-that-shows-no-name) let any project be cut at one character, since that shows next to nothing. But a cut also takes five things from a project, for good: a sync in one step, a publication of its top,
renames in one step, snapshots of one instant, and a quota that needs no other ring. And it gained little. It could not divide a load under one top-level folder, and it came at 2,000 updates a second, which is far below what one ring carries.

## Before the level rises

The boundary is chosen in execution, so the rule needs ruleset 4. But a cut between the upgrade and `upgrade finish` could not be undone either.

| under ruleset 3, a member | verdict |
|---|---|
| asks for any split | What we had. |
| asks for none without leave | No ring would split between projects either. |
| asks if a dry run cuts no project | A busy ring's samples change before the request is executed. Near a third of the load, the choice between two boundaries is a toss. |
| **does that, unless any two samples would allow such a cut** | Chosen. A large ring still splits between projects, and a busy one if each project's updates are under one first character. |
| as leader, drops the request once it has seen its outcome | It would be exact, but the members time their leader on that request. Not built. |

## The size

Members reported the sum of all versions' sizes, from an hourly count and a tally of the saves since. That counted dropped versions ([AG2](bugs/AG2.md)), and a growing file many times over ([AD2](bugs/AD2.md)).
A report is only an input of execution, so its meaning could change with no level.

| the size is | verdict |
|---|---|
| the tally, less what the ring has released | It mends only AG2. |
| the bytes on the member's disk | True even of copies. But chunks belong to projects, which may span rings, and the store has no total for each. Not built. |
| the ledgers' sum, kept up after each block | It would cost every save. |
| **the ledgers' sum, taken for a report** | Chosen. A report reads a bounded number, since anyone may ask for one. |

After a split each half's ledger counts everything until it has shed the other's files, and that could order a second split. So meanwhile the size is at most what the chunks part has counted in the half's range.

None of this was timed.
