# PU16: abandoned S3 uploads fill a quota, and are shown as files

**State:** open. A model found it.

The ring adds an upload's parts to the size of the live files. So `keel project show` counts them as files, while `du` does not. They never expire, and only an S3 tool can abort one.

`audit/bugs/PU16.py` shows it.
