# KH15: a server started on the data of another cluster, and destroyed it

**State:** fixed

## How it showed

An operator ran `init` in place of `add`, installed the new files and restarted. Every server took its checkpoints for damaged, and had overwritten them within half a minute.

## Cause

`data` did not say whose it was, and whatever does not verify is taken for damage.

## Fix

`data` names its server and its cluster, each in the name of an empty file (`store/src/owner.rs`). They are synced before anything else is written, and checked before even the lock file is touched.
A folder that names another owner, or holds a log or an index and names none, is refused with an error that says what to do.

## Cost

Two more files in a data folder, of format 5. A server that has once started in a cluster needs an empty `data` to start in another.

## Tests

`the_data_of_another_cluster_is_refused_and_untouched` in `server/tests/runtime.rs` compares every file's bytes and time. The planted bug is `data-of-another-cluster-is-used`.
