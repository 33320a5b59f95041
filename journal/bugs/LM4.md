# LM4: a dropped Python file was judged by the clock

A model found it by reading the manual's limits.

## How it showed

A program opens a file, another process saves that name, and the program drops its file. If the program's clock was ahead of the ring's, the dropped file could replace that save, with exit code 0. If it was behind, the file failed for a save that came just before the `open`.

## Cause

`open` began a read of the file's latest number, and did not wait. So the read could find a save that came after `open` had returned. [NC13](../closing-saves.md) told such a save by its date.

## Fix

`open` and `create` wait for the read, and no time is compared. If the read fails, as in an outage or for a guest who may only add, the `open` still succeeds: closing needs no basis. Such a file fails its program only if it is dropped.

Waiting at the first `write` was weighed. It costs the same, and a save between the two calls would be replaced.

## Cost

A round trip between sites for each `open` that has no condition. In an outage that `open` waits for the timeout. `Project.write` hands no file out, so it now makes no read at all, as `pipe` and `put` never did.

## Tests

`test_a_program_gets_a_file_only_once_the_ring_has_said_what_it_replaces` and `test_a_file_that_was_opened_in_an_outage_is_saved_only_if_it_is_closed`, in `python/tests/test_outages.py`.
