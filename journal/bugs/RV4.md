# RV4: `mv -r` changed an existing folder's mode from 700 to 755

**State:** fixed

## How it showed

A model, following the causes of other bugs, found it. It happened with `--if-absent` too.

## Cause

Two markers have the same bytes, so one replaced the other with no question.

## Fix

The named destination keeps its marker, and so does a subfolder that would gain a permission. The source's marker is then only deleted. A file counts as replaced, and is asked about, if its kind differs or it would gain a permission.

## Cost

Such a marker is deleted in a request of its own, after the files have moved.

## Tests

`sync::likeness::a_move_adds_no_permission_to_what_is_there`. Planted: `a-move-widens-a-mode`.
