#!/usr/bin/env python3
# marks: strict; needs: root
"""An abandoned upload's parts are shown as files. --control aborts the upload."""

import os
import re

from demo import control, end, enter, sh
from gateway import client

enter()
s3 = client()
upload = {"Bucket": "demo", "Key": "x"}
upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
s3.upload_part(**upload, PartNumber=1, Body=os.urandom(8 << 20))
if control:
    s3.abort_multipart_upload(**upload)
shown = sh("keel project show demo").stdout
end([shown] * bool(re.search("^files .* MB", shown, re.MULTILINE) and "upload" not in shown.lower()))
