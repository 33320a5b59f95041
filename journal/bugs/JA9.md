# JA9: with no quorum, `--newest` gave an old state's denial without its age

**State:** fixed

## How it showed

The journal admitted it, and a model wrote its script.

## Cause

Only an answer had an age, and a denial is an error.

## Fix

The read notes the stamp of the header that denied it, until that ring next answers a search fresh. The command and the libraries count that among their ages.

## Cost

None.

## Tests

`folders::outages::an_old_states_denial_comes_with_its_age`.
