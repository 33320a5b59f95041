# FS1: `ok-to-stop` and `/health` counted a member that `status` said had lost its content

**State:** fixed

## How it showed

A model, trying to break the fix of [OP7](OP7.md), overwrote one member's packs. `status` accused it, and `ok-to-stop` let another go.

## Cause

Whether a member counts went only by its own word, and its own check looks only at the index.

## Fix

A member does not count while more than f others doubt it, whatever it says. Each challenge tells it whether its sender does, so `/health` goes by the same verdicts.

At first a doubt could then last for ever, if all content was deleted. It now also ends once 100 draws in a row have found nothing to challenge.

## What else was considered

**Having the member count its own failures.** It cannot tell a lost chunk from an expired one, and would forgive itself at another time than the others do.

## Cost

A challenge has one more byte. A member that has failed counts again only after 100 passed challenges from each accuser, which takes about five minutes with four primaries.

## Tests

The simulator's `a_member_that_fails_challenges_says_so_and_does_not_count_whatever_it_says` and `a_doubted_member_counts_again_once_nothing_is_left_to_challenge`.
