# FP10: `fs.put` still uploaded a copy of the user's key

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL23](CL23.md).

## Cause

A bare key under another name is known only by its public half.

## Fix

`put` asks `User::is_secret` of each file of that size, as the command does.

## Cost

One read of the catalog for each file that holds only a hash.

## Tests

`test_put_of_a_folder_leaves_out_the_users_key`.
