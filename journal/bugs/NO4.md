# NO4: a signer who had kept a revocation signed the recovery that undid it

**State:** fixed, and so is [NO4a](NO4a.md). A model found it, trying to break rule O5.

## Cause

`recover` took the files of the servers and of its own keys. Nothing carried another signer's revocations to it.

## Fix

`sign` adds them to the file of a recovery's orders, and the command keeps those that have a threshold's signatures as its own. They follow the changes of administrators in the same list, so the format stays. An earlier release refuses to sign such a file.

## What else was weighed

The signer could object, as she does for a lost `rotate`. But she has no network, so she cannot tell whether the catalog has the revocation, and would object to every recovery.

A file that is passed back can hold a revocation by retired keys. It is then only proposed: the operator is shown it, and the present threshold must sign it anew.

## Tests

`kept_orders::a_signer_of_a_recovery_passes_back_the_revocations_that_she_has_kept`.
