# CO34: `recover` seats spares whose disks are full or hung

**State:** open

A model found it, testing the core. With full disks, large saves fail until `replace` mends the ring. With hung ones it does not resume. Nothing in `admin/src/recover` calls `measure_room`, and unknown room counts as enough. No plan looks for a stalled disk. No fix has been tried. Its script in `audit/bugs` is expected to fail.
