# G6: a reader of four projects stopped everybody's saves of over 8 KiB

**State:** fixed

## How it showed

The reader sent each primary 17 MiB of frames that it never finished. Other users' saves of 20 kB and 3 MB then timed out.

## Cause

An account was a key together with a founder, so one key had a budget for each founder who had given it a right. Four such budgets were all that users had together, and nothing was kept for those who held none.

## Fix

- A key has one account on a server: that of the first of its open connections. A connection counts from its handshake, so one that never completes a frame gains nothing.
- Two sponsors with guests could still use up the budget of all users. So each user may have one frame of up to 1.5 MiB, which holds any save or chunk, outside the shared budgets.
  A sponsor has two such *passes*, and a primary 42.

Closing the frame that has stalled for longest was rejected: it can be begun again at once, and a slow honest link looks the same.
The first script's saves now take 0.1 to 0.3 s.

## Cost

A primary may hold 64 MiB more of frames. While a user has connections open to a server, all of that user's work there is counted under one sponsor, whichever project it is for.

## Tests

`a_key_has_one_account_however_many_founders_have_given_it_a_right` in `machine/src/admission/tests.rs`, and `sponsors_who_use_up_the_budget_of_all_users_stop_no_other_users_save` in `net/src/accept/arriving.rs`.
The planted bugs are `admission-gives-a-key-an-account-for-each-founder` and `frames-of-a-few-sponsors-stop-all-saves`.

## Attacked

One key could still have an account for each founder. It opened a silent connection with each of four link keys, and then showed a right with each link key on another connection, which it closed.
A silent connection had no user until it completed a message, so nothing bound the key to one sponsor. Now all open connections with a link key get its user when that becomes known
(`connections_that_were_opened_before_their_key_was_known_share_the_one_account`, `admission-leaves-silent-connections-their-own-accounts`).

## Limits

It takes 21 sponsors to hold every pass. Two can still hold up frames of over 1.5 MiB, which only very large orders are. Two keys of one sponsor can still hold up that sponsor's other users.

## The first script, run again

It gave no verdict at 71885cc6, since it greets servers with version 1 of the messages, and they speak version 3. With that changed the bug does not show: beside the reader's unfinished frames, all three saves took at most 0.3 s.
