# OP17: a recovery turned `private-by-default` off

**State:** fixed, if the profile that gave the order is left. A model found it, testing the operator's tools.

The order was newer than the backups. After the recovery, new projects were saved in the clear, and nothing said so. Its record is in no layout and no ring's register, and a missing record means "off".

`recover` now gives the order again, unless the catalog has a later version of that record. [OP22](OP22.md) has the code, the cost and the test.
