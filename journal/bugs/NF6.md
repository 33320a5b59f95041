# NF6: `accept-loss` misled an owner who had been demoted

**State:** fixed

## How it showed

A model found it. Another owner had raised a right that she had set, and had then demoted her. She was told that she had taken that right away, or the command exited with 6.

## Cause

Her note was older than the other's decision, which only an owner can find out. And a server may refuse her before the ring does.

## Fix

The message gives both explanations, and either refusal leads to it.

## Cost

She is still told of a right that may be in order.

## Tests

`accepting_a_loss_lowers_its_own_user_last_and_a_demoted_owner_only_passes_word_on`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
