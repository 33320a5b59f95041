# NC8: appends that Python drops in a loop conflict with each other

**State:** open

Only every second one is saved. The program says so, and exits with 1. See [closing saves](../closing-saves.md).

**Tests.** `test_appends_that_are_dropped_in_a_loop_are_all_saved`, in `python/tests/test_closing.py`, which is expected to fail.
