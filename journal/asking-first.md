# Asking before a command loses something

**Decided:** a command that would erase, empty, replace or decrypt says how much, and asks a person at a terminal. A script needs `--yes` only where something would be lost. This holds. The code is `cli/src/commands/user/consent.rs` and `cli/src/commands/typed.rs`.

## The problem

`--keep-for 6m` is six months in restic. Keel took six minutes, and erased within seconds. `mv -r run-7 archive/` and then `mv -r run-8 archive/` left one file, with no word. `rm -r keel://demo/$UNSET` emptied a project. And scripts that follow the old manual must keep working wherever nothing is lost.

## Options

| option | verdict |
|---|---|
| Always ask, on standard input, as the `admin` commands do | It breaks the manual's own `keel rm -r ... && keel project rm ...`. In a `while read` loop it also eats the loop's input. |
| Only warn | A warning is no cure for a loss or a leak. |
| Ask whenever a limit is lowered | Most scripts set limits on a new project, where nothing is at stake. |
| **Work out what is at stake, and demand a yes only for that** | Chosen. |

`project set` lists the project and reads each file's history, so it can name the count and the bytes, and stays silent if they are 0. Past 200,000 files and versions it names the whole history instead.
The count is of this moment: a version that the new limit erases a minute later is the limit doing its job.

An option whose name says "erase" is the script's yes. History counts as a way back if it lasts a day, which is the least in which a person would notice a nightly job.
`mv` onto a file that the script named is the usual way to publish a result, so it goes on. Into a folder it does not, since the script never named what is in the way. Files with the same bytes do not count, or a move that was cut short could not be run again.

## Units

`m` is refused only for retention. `--max-stale 5m` and `--at 90m` are in the old manual, lose nothing, and `restore` prints the time that it took. `M` is refused everywhere, since the parser read it as months: `--valid 30M` was an invitation for two and a half years. `project show` printed `6m` itself, and now prints `6min`.
A size with no unit is refused whatever its value. Taking large numbers as bytes was considered, but `quota` counts in KB and schedulers in MB, so no number is safe.

A colon before the first slash makes another tool's address, as for `scp`. That alone refused `keel cp run-09:30.log`, so a name that exists is spared, unless it ends in the colon: the first mistake leaves a folder `s3:`, which would have hidden all later ones.

Dates go through `jiff`, in place of a hand-made reader of offsets. A date alone is the start of that day, as for `date` and rclone.
