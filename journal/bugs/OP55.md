# OP55: a user who saw only the first of two lost `rotate`s is shut out of the catalog

**State:** open

A model found it, testing the operator's tools. The second change added a key, and only that one was repeated. The repetition gives a say to a key that her profile has never heard of, so rule O5 refuses it. The order that proves the link is in no chain.

Two fixes were weighed, and neither was built. A recovery could carry the lost changes, which is a new format. Or a client could believe any recovery that a threshold of its own administrators has signed. But the unaware administrator is one of those, and his first recovery gives retired keys their power. Its script in `audit/bugs` is expected to fail.
