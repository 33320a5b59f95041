#!/usr/bin/env python3
# marks: strict; needs: root
# A tidy-up of old versions deletes the live files. --control goes by IsLatest.
from demo import control, enter
from gateway import client, sh, verdict

enter()
s3 = client()


sh("keel project create study; keel project set study --keep-versions 0 --yes")
for name in "abc":
    sh(f"echo 'the only copy' | keel cp - keel://study/{name}")
for version in s3.list_object_versions(Bucket="study")["Versions"]:
    # As in S3, an object that is read with no id is the null version.
    current = s3.head_object(Bucket="study", Key=version["Key"]).get("VersionId", "null")
    print(f"{version['Key']}: HEAD says that {current} is current, and the listing has {version['VersionId']}")
    if not version["IsLatest"] if control else version["VersionId"] != current:
        try:
            s3.delete_object(Bucket="study", Key=version["Key"], VersionId=version["VersionId"])
        except s3.exceptions.ClientError as error:
            print(error)
live = [sh(f"keel cat keel://study/{name}", check=False) for name in "abc"]
print(live[0], sh("keel cat --version 1 keel://study/a", check=False))
verdict(any(code == 3 for code, _ in live))
