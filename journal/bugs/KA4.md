# KA4: a paused server ignored new clients for five times as long

**State:** fixed

## How it showed

A primary that was paused for 10 s in the middle of a new client's message then answered no new command for 50 s, while `/health` said 200.

## Cause

A message's handling was timed by the clock, and all of that was charged to an account that earns 200 ms a second.

## Fix

No message is charged more than 100 ms for its handling, either in an account's allowance or in the mailbox's turns. So a pause of any length costs strangers half a second.
The thread's processor time was not used: it leaves out the wait for a cold disk, which does hold others up.
With this fix alone, the first script got an answer after 1 s.

## Cost

A message that really takes over 100 ms is charged too little.

## Tests

`a_pause_in_the_middle_of_a_message_is_not_charged_to_its_sender` in `machine/src/admission/tests.rs`. The planted bug is `admission-charges-for-a-pause`. The cap on the mailbox's turns has no test of its own.
