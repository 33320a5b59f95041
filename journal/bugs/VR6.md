# VR6: a download went on after the sign-out

**State:** fixed

## How it showed

A model found it. The lost browser began a download and a zip, and read both to their end after Ada had signed out.

## Cause

The site watched for a sign-out only until the answer's headers were ready.

## Fix

A streamed body ends with an error at the sign-out.

## Cost

What is already in the socket's buffers still arrives.

## Tests

`test_a_sign_out_breaks_off_a_download`, in `web/tests/test_sign_in.py`.
