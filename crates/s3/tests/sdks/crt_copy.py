"""Usage: crt_copy.py BUCKET FROM TO NAME... Copies these files up and down, with the client's default settings."""

import os
import sys
from urllib.parse import quote, urlsplit

from awscrt.auth import AwsCredentialsProvider
from awscrt.http import HttpHeaders, HttpRequest
from awscrt.s3 import S3Client, S3RequestTlsMode, S3RequestType

bucket, source, target, *names = sys.argv[1:]
keys = AwsCredentialsProvider.new_static(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
client = S3Client(region=os.environ["AWS_REGION"], credential_provider=keys, tls_mode=S3RequestTlsMode.DISABLED)
host = ("Host", urlsplit(os.environ["AWS_ENDPOINT_URL"]).netloc)

for name in names:
    path, file = f"/{bucket}/{quote(name)}", f"{source}/{name}"
    put = HttpRequest("PUT", path, HttpHeaders([host, ("Content-Length", str(os.path.getsize(file)))]))
    client.make_request(type=S3RequestType.PUT_OBJECT, request=put, send_filepath=file).finished_future.result()
    get, file = HttpRequest("GET", path, HttpHeaders([host])), f"{target}/{name}"
    client.make_request(type=S3RequestType.GET_OBJECT, request=get, recv_filepath=file).finished_future.result()
