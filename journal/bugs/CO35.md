# CO35: with no quorum, a lagging secondary hides a snapshot

**State:** open

A model found it, testing the core. `ask_nearby` goes from one answer that lacks the snapshot straight to a fresh read, though any other server's later header would do. No fix has been tried. Its script in `audit/bugs` is expected to fail.
