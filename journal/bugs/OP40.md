# OP40: a restore revived an invitation that `revoke` had withdrawn

**State:** fixed. A model found it, testing the operator's tools.

An invitation was withdrawn after the backups, and worked again after the recovery. `recover` repeated only the revocations of enrolled users.
The fix of [OP22a](OP22a.md) ends every invitation that is older than the loss, and so this one too. Its test covers that rule.
