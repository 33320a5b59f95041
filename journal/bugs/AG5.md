# AG5: `project rm --erase-files` erased a colleague's later save of the same size

**State:** fixed

## How it showed

A model found it, on the real programs. While the command waited for its owner's yes, a colleague rewrote a file with as many bytes. The project was erased with her version. `--erase-history` checked nothing at all.

## Cause

The check under the freeze compared the number of files and their total size.

## Fix

The plan takes a feed's cursor before it counts. Under the freeze, one round of that feed must be empty (rule Y1). That holds for both options. A project that is closed already must still be closed by the same removal. A count that fails for an outage now fails the command, which used to erase unasked.

A model then read each of the users' commands and forms that asks:

| question | what names the state |
|---|---|
| `rm -r`, `mv`, `restore`, and the site's forms | each step's condition, and the plan's digest |
| `publish` | the publication, which any change in its folder ends |
| `cp -r` in a project that keeps no history | Nothing did. After a question, each copy is now on condition of the version that was seen. |
| the site's move | Nothing did: see [WB10](WB10.md). |
| `snapshot rm`, `rm --erase-version` | a name or a number that is never used twice |
| `project confirm` | the list |
| `project set` | Nothing, on purpose. The yes is to a limit, which treats a save during the question as it does one just after. |

The administrators' questions were not read.

## Cost

Two more fresh reads of each ring, for a removal that erases.

## Tests

`a_project_is_erased_only_in_the_state_that_its_owner_was_asked_about` and `a_copy_replaces_for_good_only_the_versions_that_it_asked_about`, in `crates/cli/tests/cluster/consent.rs`.
