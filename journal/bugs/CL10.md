# CL10: enabling S3's versioning hid a project's history

**State:** fixed

A model, testing the gateway, enabled versioning in a project that `keel` had made. `rclone --s3-version-at` then left out each file that had been saved since that time. The history is shown only while versioning has never been set.

A fix was built in e1c2f113, and taken back. It went on listing the earlier versions under their numbers. That left a hole while versioning was suspended ([FG9](FG9.md)), and made `rclone purge` need two runs. Above all it broke P262, by which S3 never shows a replaced `null` version again.

Now the gateway refuses to set versioning while the project shows its history and any ring's ledger counts an old version. That is one read for each ring, and P262 stands. Such a project already has what versioning gives.

The check is the gateway's, and not the ring's. So a version that is replaced between the check and the change is hidden from S3, as it would be a moment later under `Suspended`.

Test: `s3::history::versioning_is_not_set_where_it_would_hide_the_history`.
