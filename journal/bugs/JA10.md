# JA10: after a recovery, `--newest` told a user of lost saves that she was never shown

**State:** fixed

## How it showed

The journal admitted it, and a model wrote its script. A server that had missed the recovery answered first, and the recovered ring's answer won. Later reads exited with 7.

## Cause

Each verified answer raised the user's floors, whether or not it won.

## Fix

Each answer is judged against a copy of her floors, and only the winner's copy is kept.

## Cost

A copy of the floors for each answer, when there is no quorum.

## Tests

`reads::a_read_of_the_newest_state_remembers_only_the_answer_that_it_gives`, in the client. Planted: `newest-remembers-every-answer`.
