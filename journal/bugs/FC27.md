# FC27: a recovery that lost nothing cast doubt once the profile had read the catalog

**State:** fixed

## How it showed

A model, trying to break the fix of [FN6](FN6.md), found it. After `keel status`, each sync said that Keel had lost a save.

## Cause

A client's epoch chain begins at the catalog's announcement, which was from after the recovery. So the chain said nothing of the recorded era.

## Fix

When that is asked, the client traces the ring's chain from its founding, by naming an old epoch in a read. The traced chain counts only if it has the announced committee, and no recovery's order names an era that it lacks. It verifies no answer. No message has changed.

The history of the announcements was weighed too, but the catalog can itself lose one.

## Cost

One read for each page of the ring's chain, once in a sync that meets a changed file of an earlier era. If three answers bring nothing, the doubt stands.

## Tests

`sync::last_copy::a_recovery_from_before_the_clients_epoch_chain_casts_no_doubt`. No test forges a chain.
