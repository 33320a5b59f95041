# FM26: another user's link led out of a mount that ran in a container of its own

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

[KR51](KR51.md)'s race still read a file outside the mount, if a second thread looked up any other name meanwhile.

## Cause

The kernel numbers every thread outside the mount's namespace 0, so one thread's lookup ended another's walk.

## Fix

For those threads no walk ever ends. The mount keeps each name in the target of another's link that they have read, and judges a link of such a name as another's. That adds its target's names in turn. A walk can only reach a link by one of those names, so every link on it stays inside.

## Cost

For such programs, the user's own link that leads out fails with `EACCES` once its name has been in another's link, until the next mount. The names stay in memory.

## Tests

`anothers_link_does_not_lead_out_if_the_kernel_names_no_threads` in `mount/src/tests/links.rs`, with a planted bug. The other tests there had used 0 for an ordinary thread, and now use 1.
