# FC32: 30d0e7b7 calls a certificate with a list of chunks damaged

**State:** no bug

A model found it, trying to break K17's fix. Certificate format 4 gained that list with no new number. The format has not been released, and both releases refuse it as newer than their own.
