# NC5: Python's patterns passed over a link that cannot be followed

**State:** fixed. A model found it, trying to break [PU5](PU5.md)'s fix.

A pattern raised only for a link that was known to lead to a folder. An absolute link, or one behind another, may lead to one too, so a data set had a third of its rows.
Now every link that leads to no file counts. So `**/*.csv` raises in a folder that has a dangling link.

## Test

`test_no_pattern_passes_over_a_link_that_cannot_be_followed`.
