# FC14: an upload let servers confirm guesses at a private file

**State:** fixed

## How it showed

A model, trying to break the fix of [FD5](FD5.md), found it. It synced files that held only a SHA-256, and confirmed four of 20 guesses from the servers' memory.

## Cause

That fix took such a file as a key's seed, and asked the catalog for the user with its public key. That key is an unkeyed digest of the file.

## Fix

`User::is_secret` reads the whole roster of users, and compares here. Groups are no longer asked for, since nobody has a group's secret. The command, Python and Rust all call it.

Calls that wait together share one reading. To keep a reading for some seconds would be cheaper, but would miss a user who has just enrolled.

## Cost

A fresh round of the roster's feed for each batch of such files, in place of four lookups for each. A server can still see that the roster was read at about the time of a save.

## Tests

`sync::secrets::no_server_is_sent_a_digest_of_a_private_file_that_looks_like_a_key`.
