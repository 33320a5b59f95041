# A first trial of the manual

A model-made trial: a model that had not read the source followed the manual as a user and then as an operator, and made about a hundred mistakes on purpose.
The operator's cluster had four servers on loopback and three administrators.

## The mistake that lost a file

`keel certificate export keel://demo/a counts.csv` wrote over `counts.csv` with no word, and so did `keel admin invite --out`. The slip is easy, since the certificate
is usually named after the file beside it. `keel back-up-key` already refused.

Refusing every existing file would break a script that exports again, or invites the same person again. Asking would not protect a script.
So a certificate or an invitation now replaces only an empty file or one of its own kind. That is checked before anything is sent, since a new invitation ends the last one.

## What the pages left out

- An administrator cannot create a project, which is the first thing one tries after the set-up.
- The set-up's example has a threshold of 2, so the first command of the next page waits for a signature.
- `--key` takes a profile's `user.key`, and `keel admin prepare` prints its line only once.
- Started in an upgraded folder, 0.1.0 advises copying `founding.keel` from another server, which cannot help.

## Seen, and not changed

- `cat`, `rm`, `mv` and `verify` of a folder without `-r` say "there is no such file", and do not mention the folder or `-r`.
- A server starts with another's `server.toml`, which holds no name. It then has the other's settings.

## What was not run

Of the blocks that CI skips, these were not run: the builds, the packages and the container; all that needs `sudo`, systemd, `pdsh`, `ssh` or a kernel module;
the web site with TLS, and the liar in the browser.
The set-up, the restart site by site and `keel doctor --link` ran with folders and loopback ports in place of machines. So did the upgrade from 0.1.0, with one of the four servers left down afterwards.
A writer made 256 saves during the restarts, a lost server and a `rotate`. None failed, and all read back.
