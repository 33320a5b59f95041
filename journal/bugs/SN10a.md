# SN10a: a sweep dropped a restored version at once, if its own batch replaced the restoration

**State:** fixed

A model found it while fixing [SN10](SN10.md), which has the cause, the fix, the cost and the test.
