# KA2: a large transfer deadlocked when the check of the catalog fell due

**State:** fixed

## How it showed

An upload to a private project, or a copy between two projects, hung for ever if the catalog was slow to answer the client's hourly check.

## Cause

A chunk's future took the lock of that check, and waited for the catalog. Its transfer then stopped polling it, to await the keyring or its sink, which needed the same lock.
The lock of the keyring had the same flaw. Its waiters also timed out one after another, so the last of n saves could wait n timeouts.

## Fix

Both requests run as tasks of their own, which callers only wait for (`client/src/handle/turns.rs`). The task takes the lock too, since a fair lock is also blocked by a waiter that is not polled.
A read of the keyring waits at most 2 s for another. The third shared request, which confirms a name, already gives up its wait after 3 s, and was left alone.

## Cost

While the keyring takes over 2 s to read, each waiting save reads it for itself. A request whose caller has left still runs until its own timeout.

## Tests

`private_projects::an_operation_that_is_not_polled_keeps_no_other_from_the_catalog` and `..._from_the_keyring` in `client/tests/core`. Each polls one operation once and no more,
so it needs no luck. Planted: `caller-holds-a-shared-request`.
