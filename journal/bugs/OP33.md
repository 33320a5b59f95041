# OP33: a project that an S3 tool had removed was lost with its owner's key

**State:** fixed

## How it showed

A model found it, testing the operator's tools. Two buckets were removed, and their owner's key was revoked, as the manual says for a stolen one. The servers kept every version, and neither `set-owner` nor a recovery key could reach them.

## Cause

Both commands found a project only by its present name, and a ring refused any change of a closed project's rights.

## Fix

A closed project takes a takeover in each of its rings, and stays closed until its new owner restores it. `set-owner` takes the name of a removed project, or `NAME~ID`, and lists the others that have had the name.

`project recover` first has the recovery key restore the project. The catalog lets a key that is not enrolled do that only under a name which the project was the last to have. If the name has been used since, the command says what to ask of the administrators.

## Cost

Ruleset 2. `set-owner` reads the name's history.

## Tests

`a_removed_project_outlives_its_owners_key` in `cli/tests/cluster/closed.rs`. Planted: `w18-closed-project-takes-no-owner`.
