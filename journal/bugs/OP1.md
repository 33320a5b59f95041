# OP1: a server whose address was changed as the manual said never came back

**State:** fixed

## How it showed

A model, testing the operator's tools, followed "Change an address". The server went on listening at the old one.

## Cause

A server listens where its own `founding.keel` says. The others dial only the new address, so it never learnt of that. `add` wrote files only for new servers.

## Fix

`add` writes the files of each server that has moved, and says to copy them. The manual has that step, and so has the error of a server that cannot listen.

## What else was considered

**Having the server read the catalog as a client before it listens.** Every start would wait for other servers, and after a power cut they would wait for each other.

## Cost

One more step for the operator.

## Tests

The cluster's `a_server_whose_address_changes_gets_files_that_have_the_new_one`.
