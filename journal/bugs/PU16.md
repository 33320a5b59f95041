# PU16: abandoned S3 uploads filled a quota, and were shown as files

**State:** fixed. A model found it.

The ring adds an upload's parts to the size of the live files, so `keel project show` counted them as files, and only an S3 tool could abort one.

`show` now lists the uploads if the ledger counts any, takes them out of the files, and gives them a row. `keel project abort-uploads` ends those that began a week ago, or as `--older-than` says. The site's list of projects and `keel admin projects` still add them to the files' size.

They do not expire by themselves. S3's do not either without a rule, and a part that got 200 is promised to last.

The test is `test_an_owner_sees_abandoned_uploads_and_aborts_them`.
