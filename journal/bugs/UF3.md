# UF3: a claim never ended while files kept being written and removed in its folder

**State:** fixed. A model found it, and no release had it.

## How it showed

An instrument copied its settings into a new folder, and kept its last ten frames there. A colleague's `cp` into it hung for as long as that ran.

## Cause

A [claim](../claiming-a-new-folder.md) outlasts the closes before a removal, in case that was of a lock file that Keel never had. Every removal moved that mark, so some earlier close was always pending.

## Fix

A removal moves the mark only while a file that was made under the claim is unsaved. Such files are made only while the folder is held, so the claim ends.

## Cost

None.

## Tests

`removals_of_other_files_do_not_keep_a_folder_claimed`.
