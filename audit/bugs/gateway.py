"""What the scripts share that use the demo's S3 gateway."""

import os
import subprocess

import boto3
from botocore.config import Config
from demo import end


def client():
    return boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=Config(retries={"max_attempts": 0}))


def sh(command, check=True):
    run = subprocess.run(command, shell=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120)
    assert not (check and run.returncode), (command, run.stdout)
    return run.stdout if check else (run.returncode, run.stdout.strip())


def verdict(shows):
    end(["see above"] * shows)
