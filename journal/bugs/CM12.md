# CM12: `keel outcome` said that a publication took effect which never did

**State:** fixed

## How it showed

A model, testing the commands, found it. `publish` began in an outage, and named a request to ask about. That request only opened the publication. It applied later, so `outcome` exited with 0.

## Cause

An error of a step that only prepares a change carried its ticket to the user.

## Fix

`Error::without_ticket` drops it. The client applies that to the opening of a publication, and to the relabelling of another's link before a move. The command applies it to staged changes, and to the copy of a move between rings.
So a ticket is only ever that of a change's last step.

## Cost

None.

## Tests

`publishing::a_step_that_only_prepares_a_change_is_not_offered_as_its_request`. The two cases of `mv` have no test, since each needs an outage that begins between two of its steps. Planted: `a-publication-names-its-first-request`.
