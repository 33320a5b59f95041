# OU1: a guest's file is a symbolic link in an owner's s3fs-fuse mount

**State:** open. A model found it.

**What goes wrong.** A drop box's holder runs `printf ../secret/pay.csv | keel cp --metadata permissions=41471 - keel://demo/inbox/data.csv`. In the owner's s3fs-fuse mount that file is a link out of the box. Reading it gives `secret/pay.csv`, and writing it replaces `secret/pay.csv`.

**Rank** 2 or 3: it needs s3fs-fuse, which `reference/s3.md` supports.

**It takes** a drop box or a write grant, and a member who mounts the bucket with s3fs-fuse (Debian's 1.90, no extra options). The gateway needs no `--keep-links`.

**Promise.** guests.md: "She can neither save nor move a symbolic link, since your reads would follow it." P540, indirectly: the owner's program makes the change outside.

**Expected:** a refusal, or a plain file. **Got:** `lrwxrwxrwx data.csv -> ../secret/pay.csv`.

**Cause.** The ring's `is_symbolic` (`execution/src/guests.rs`) uses `mode_of_kind`, which reads fewer forms than s3fs-fuse does. The gateway passes the rest on unchanged. Each of these was accepted, and was a link in the mount:

| label | sent by |
|---|---|
| `permissions=41471`, s3fs's fallback when there is no `mode` | a drop box's `keel cp`; a write guest's S3 |
| `mode=107007`, decimal over 16 bits | a write guest's S3 |
| `mode=0xA1FF` | a write guest's S3 |

`mode=0120777` and `mode=41471` are refused, rightly.

**Seen** in 2 of 2 runs of the script, and once by hand for each form. The control exits with 0.

**Elsewhere,** not tried: s3fs's `goog-reserved-posix-mode`, rclone's `NAME.rclonelink` under `--links`, and setuid bits by the same labels.

**A fix:** refuse a guest's `mode` that is not in a canonical form, and the fallback labels. Or have the gateway always send a canonical `mode`.
