# A model of the commands

**Decided:** one test runs the real commands at random, kills some, and checks the whole record against the documentation.
**Status:** holds. **Code:** `cli/tests/cluster/command_model/`.

One test runs every user command of the real binary on a real cluster, records what each run was asked and what it answered, and then
checks the record against [docs/reference/cli.md](../docs/reference/cli.md). It is in `crates/cli/tests/cluster/command_model`: `steps.rs` has what the
users do, `claims.rs` what each answer claims, and `check.rs` whether all the claims can be true at once.

## The problem

The simulator and the lab judge the client library. The ways to lose work that we found later were above it, in commands that make several
requests: a `project set` that undid another, a removal that closed half a project, an `outcome` about the wrong file. Each got a test of its
own case. Nothing looked for the rest of the family.

## The run

Three users with four profiles work on 18 files from eight terminals. One in five of most updates is killed, at a moment drawn from the length
of that terminal's last command, so kills land inside commands on any machine. Other saves time out and are followed up with `keel outcome`, or are
killed and retried. Meanwhile the project splits twice, its home site's seats move away and back, and other projects are removed while saves race them.

## The check

| option | why not |
|---|---|
| Step a model along with the commands | It needs one command at a time, and a killed command may apply much later. |
| Search for a linearization | Each killed command doubles the search. And `mv` across rings, `rm -r` and `sync` are not promised to be single steps. |
| Read each file's history at the end, and fit every answer to it | Chosen. Keel numbers its versions, so the order need not be searched for. |

Only the last was built. Every text has a size of its own, so `ls`, `du`, `log` and a certificate all name the text that they saw.

- **A read** must match a version in its window: no older than any that was shown before the read began, and older than any save that began
  after it ended. Under `--max-stale`, only the profile's own past sets the lower bound.
- **Versions and updates are paired one to one,** by bipartite matching. A confirmed update without a version was lost. A version without an
  update was forged, or refused, or applied twice. An update with an unknown outcome may stay single.
- **A move within a ring is whole.** Three files travel together among three folders, and every listing must show them in one.
- **A setting or a right** has no numbers, so it is checked as a regular register: a read finds no value that a confirmed change had wholly replaced.
- **A removed project** answers every probe as whole, or every probe as gone.

## What it found

No broken promise. Three seeds of four rounds ran 14,898 commands, which made 6,380 versions. That the check can fail is shown in two ways.
`doctored.rs` changes a true record in 21 ways, and each change is caught by the expected rule. And two bugs were planted by hand, each of which the
first run caught: a move across rings whose delete has no condition, and a sync whose save has none. They are not listed against this test in
`mutants.toml`, since catching them takes a race.

## What it does not show

- No server fails or lies. The simulator and the lab do that.
- Everything is on loopback, where a secondary hardly lags, so a stale read is seldom tempted to go backward.
- In those runs no `keel outcome` answered "never": 250 said "saved", and 3 "still unknown".
- It has no links or permissions, and no `sync --delete`. `sync_model.rs` and `folders.rs` have those.
