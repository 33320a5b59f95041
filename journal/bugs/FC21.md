# FC21: `cp` saved a file under a folder's name, if the nearest server lagged

**State:** fixed

## How it showed

A model, trying to break the fix of [WN7](WN7.md), found it. A colleague had just saved `sub/first`, and the server at the user's site had lost its links. `cp a.txt keel://lab/sub` saved the file `sub`.

## Cause

`cp` took an answer of any age to the question whether its destination is a folder.

## Fix

`Handle::is_only_a_folder` always reads fresh, and takes no recency. It waits for as long as an update would, so a copy still outlasts an outage of up to 30 s.

## Cost

One more round trip between sites for a `cp` to an address that does not end in `/`. With no quorum, such a `cp` now says "not saved", where its outcome was unknown.

## Tests

`folders::outages::a_copy_takes_no_lagging_servers_word_that_its_destination_is_no_folder`. Planted: `cp-asks-a-lagging-server-for-the-folder`.

## What else was weighed

To save at once, and move the file if a fresh read shows a folder, would cost no time. But a kill in between would leave the clash.
