#!/usr/bin/env python3
# marks: timing
# An owner lists a bucket while she creates it. With --control she lists it afterwards.
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.exceptions import ClientError
from demo import control, end, enter

enter()
s3, codes = boto3.client("s3"), set()


def look(name, creation):
    while True:
        try:
            s3.list_objects_v2(Bucket=name)
        except ClientError as error:
            codes.add(error.response["Error"]["Code"])
        if creation.done():
            return


with ThreadPoolExecutor(7) as pool:
    for name in (f"reef-{n}" for n in range(10)):
        creation = pool.submit(s3.create_bucket, Bucket=name)
        if control:
            creation.result()
        for job in [creation, *(pool.submit(look, name, creation) for _ in range(6))]:
            job.result()
end(["the owner is denied her own bucket"] * ("AccessDenied" in codes))
