# FC13: a command with slow listings never started beside other jobs

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. Each listing was delayed by 40 ms.

## Cause

[CO5](CO5.md)'s fix waited for the profile's folder to stand still.

## Fix

A listing of at most 16 names that took one call counts at once.

## Cost

A crowded folder must still stand still for one listing.

## Tests

`shelf::tests::a_folder_of_the_usual_size_need_not_stand_still`.
