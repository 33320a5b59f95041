# CO9: a stray file in the index made a primary drop all its rings' states

**State:** fixed

## How it showed

A model, testing the core, put an empty `.nobackup` in every folder of `data`, and restarted all four primaries. Each set its index aside, and ran on with no state.

## Cause

The index's library refuses a name that is no number as it refuses damage. And the index had the only record of each ring's checkpoint, though its own comment said that nothing in it was irreplaceable.

## Fix

- A start looks for such names first, and refuses with the path. It must look first: at a stray folder the library panics in a destructor, which aborts the process.
- A primary keeps its checkpoints in `data/checkpoints` too, and goes by that file. This is data folder 10. So the loss of an index, for whatever reason, costs only the time to rebuild it.
- A file counts as a segment or a pack only if its name has all ten digits. A file named `2024` used to cost the vote log.

## What else was considered

Better sorting of the library's errors alone would have left three ways to lose the checkpoints: the library ends its journal at the first bad entry, it deletes a keyspace that lacks one file, and we cut the journal at an unreadable page.
A file for each ring would cost two syncs for each, and would not be atomic. Secondaries store their rings one by one, so one file would be written once for each ring. They have none.

## Cost

Each checkpoint of a primary writes one more small file, with two syncs, on a thread that no vote waits for.

## Tests

In the store: `a_stray_file_or_folder_costs_nothing`, `a_ruined_index_is_rebuilt_from_the_packs_past_any_damage` and `the_index_stands_in_for_a_damaged_file_of_checkpoints`.
