#!/usr/bin/env python3
# marks: strict; needs: root
"""s3fs's pattern passes over a link to a folder. --control has a copy in the link's place."""

import os

import s3fs
from demo import control, end, enter, sh

enter()
make = "cp -r d/store" if control else "ln -s ../store"
sh(f"mkdir -p d/set/a d/store; touch d/set/a/x.csv d/store/x.csv; {make} d/set/b; keel cp -r d keel://demo/d")
url, key, secret = (os.environ["AWS_" + it] for it in ["ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"])
try:
    found = s3fs.S3FileSystem(endpoint_url=url, key=key, secret=secret).glob("demo/d/set/*/*.csv")
except OSError as error:
    if "is a link" not in str(error):
        raise
    end([])
end([f"it found only {found}"] * (len(found) != 2))
