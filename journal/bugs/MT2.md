# MT2: a mount listed a renamed file under neither name

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

While one mount renamed a folder's only file every 0.4 s, 196 of another's 591 listings were empty.

## Cause

A listing read again only the names that had grown too old, each at its own state.

## Fix

A folder is *mixed* once a read of one name has added or taken a name. A mixed folder is listed again whole, which is one state of each ring. A listing excludes other reads of its folder, so none is newer than it, and one listing is enough however often the folder changes.

A subfolder that was gone by the time its marker was read used to be dropped from the listing, which showed half of a folder's rename. It now stays.

Reading only the changed names, and asking the feed whether they still hold, would be cheaper for a large folder. It would never end in one that does not rest.

## Cost

After a colleague adds or removes a name, the next listing reads the whole folder. Lookups there that need a read wait for it.

## Tests

`every_listing_is_one_that_existed_though_its_folder_never_rests` in `mount/src/tests/states.rs`. Planted bug: `mount-lists-names-of-two-states`.
`another_site_sees_only_states_that_existed_amid_power_cuts_and_refusals` in `mount/src/tests/model.rs` checks every listing of a second mount against Keel's states, in order.
