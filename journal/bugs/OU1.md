# OU1: a guest's file is a symbolic link in an owner's s3fs-fuse mount

**State:** fixed. A model found it.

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

**The fix.** The gateway leaves out any of s3fs-fuse's three labels that could be read as a link's mode, unless Keel itself takes the file for a link. It reads them as `strtoll` would, in each base, and whatever the case of their names: a label `x-amz-meta-MODE` had passed the ring and been served in lower case.

| option | why not |
|---|---|
| The ring refuses such labels from a guest | It needs level 4, and leaves the files that are already there. |
| Always serve a canonical `mode` | Every object would get metadata that nobody set. |

**What is left.** rclone makes a link of any `NAME.rclonelink`, but only under its own `--links`. That was not tried.

The test is `no_label_makes_a_symbolic_link_of_what_the_ring_takes_for_a_file`.
