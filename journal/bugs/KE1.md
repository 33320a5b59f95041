# KE1: a forged `founding.keel` showed the true cluster's id, and the client believed the forger's servers

**State:** fixed

## How it showed

A file had the true founding document, and amendments that replaced every server and ring. `keel login` printed the true id. From then on every verified answer came from the forger. The same file spoiled a profile that had been sound.

## Cause

The id covers only the founding document, and the amendments were bare records. Servers, invitations, key backups and `admin evidence check` read the same file.

## Fix

The file no longer has bare records. It has the catalog's epoch changes and a certified listing of `layout/`, and `DirectoryFile::open`, which every reader uses, verifies both from the founding document. Servers prove the listing from
their copy of the catalog, and clients keep the proof that they were sent. So a login still works after every founder has gone, and with no network.

A profile takes a listing only if it is newer than its own, agrees with the catalog's chain as the profile knows it, and is not from an ended epoch. The newer version of each record wins, whether the file has it or the
profile's memory. A server ignores a copy of the catalog that is older than its file. An invitation no longer changes the site of an existing profile.

Using the records as hints until the catalog answers was rejected. A server must know its peers' keys before it can ask anyone, and evidence is checked offline.

`certificate check` and the Python verifier already traced everything from the id. The gateway and the web site read only the profile.

What remains is the limit that guarantees.md names. Someone with retired keys of the catalog or of the administrators can deceive a profile that has not heard of their end, and a new profile has heard of nothing.

## Cost

`founding.keel`, invitations and key backups are format 3. Once the layout has changed, they also hold the catalog's chain and a proof. Each command verifies that when it opens the profile. Neither size nor time was measured.

## Tests

The three `profile::a_founding_file_...` tests in `client/tests/core`, and `a_directory_keeps_its_proof_of_records_that_a_recovery_lost`. `operations::a_cluster_grows_and_shrinks_until_no_founder_is_left` logs in after every founder has gone.
Planted: `founding-file-believed`, `founding-file-takes-a-profile-back`, `founding-file-from-a-retired-epoch`, `founding-file-from-a-fork`.

## Attacked

By reading only; no break was found. An introduction needs the administrators' signatures, and changes no server that is or was listed. `login` copies none into a profile, so a file cannot add a server that way.
A server's check that its copy of the catalog is not older than its file only saves work: `Directory::adopt` refuses an older listing too, and that is tested.
