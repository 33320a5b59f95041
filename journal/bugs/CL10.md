# CL10: enabling S3's versioning hides a project's history

**State:** open

A model, testing the gateway, enabled versioning in a project that `keel` had made. `rclone --s3-version-at` then left out each file that had been saved since that time. The history is shown only while versioning has never been set.

A fix was built in e1c2f113, and taken back. It went on listing the earlier versions under their numbers. That left a hole while versioning was suspended ([FG9](FG9.md)), and made `rclone purge` need two runs. Above all it broke P262, by which S3 never shows a replaced `null` version again. Those are the very versions that the tool needs, so no fix keeps that promise as it is worded.
