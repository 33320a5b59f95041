# FR18: `accept-loss` said nothing of a lost removal that it could not repeat

**State:** fixed

## How it showed

A model found it, testing the fixes of recovery. The removers had got their powers after the backups. Those whom they had removed were back, and nobody was told.

## Cause

The fix of [OP48](OP48.md) took a denial for success.

## Fix

The command names the person and the place, and says to tell an owner or a manager. A remover who cannot read the project is told that the person may have the right.

## Cost

The person has her right until someone with the power acts, since no ring has a record that the remover had it. Someone who has left a project is told of her old removals at each `accept-loss`. She is not told of rights that she only lowered, since a note does not tell those from grants.

## Tests

`accepting_a_loss_follows_the_profiles_last_decisions_and_names_those_that_it_cannot` in `cli/tests/cluster/lost_layout.rs`.

## What else was weighed

Failing the command. It would then fail for good for anyone who has left a project.
