# WB10: a stale page's move hid a colleague's save

**State:** fixed

## How it showed

A model found it, in a browser. One person opened a folder, another saved a file in it, and the first renamed the folder. The new name's version was then the mover's, so she saved over his work unwarned.

## Cause

The move's form carried no state. And a version's author is whoever signed its request, which for a moved file is the mover.

## Fix

The button carries the page's moment, as that of a delete does ([WB6](WB6.md)). If any file to be moved is later, nothing moves, and the site names the file and its author.

A moved version still has the mover's name, and the writer's stays in the old name's history. To keep it, a version would need a field that 0.3.0's clients cannot read, or a label, which any writer could forge and every copy would carry along.

## Cost

Her own uploads count too, so she must look at the folder again after one.

## Tests

`test_what_has_changed_since_it_was_shown_is_not_moved`, in `crates/web/tests/test_whose_work.py`.
