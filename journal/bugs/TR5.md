# TR5: a certificate gave away other files' labels and hashes

**State:** fixed

## How it showed

A model found it, testing trust between users. The certificate of `public/abstract` had the `patient` labels of four samples in another folder, and the plain hash of each, from which 500 guesses recovered their bytes.

## Cause

The file held the proof of a lookup, and that is whole leaves of up to 16 versions. A citation held a leaf of snapshots in the same way, with other folders' names and ids.

## Fix

Rule W23. The exporter states the version, or the citation, in a request that changes nothing. The ring refuses it unless it has exactly that entry. The file holds the request and the proof of its outcome, whose leaf has only ids and outcomes. The command, the site and both libraries share that code.

An id hides its request only while the nonce is unknown, and a client counts its nonces up. So this request has the nonce 0.

Two other ways were weighed, and not built. A leaf could commit to the hash of each value, but every save would hash more, and the leaves of earlier releases would leak until they were rewritten. Members could sign the version outside a block, but that needs a new message, a new statement and a new way to gather a quorum.

## Cost

An export takes one update and one more read. A reader who may not write waits in the queue of strangers. Certificates have format 4 and citations format 2, which earlier verifiers do not read. The file shows its exporter's key. Files that were exported before still check, and still show what they showed.

## Tests

`w23_a_readers_certificates_show_nothing_of_other_files` in `cli/tests/cluster/certificates.rs`, `w23_a_ring_attests_only_what_it_has_and_only_to_a_reader` in `execution/tests/execution/snapshots.rs`, and six vectors for both verifiers. Planted: `w23-ring-attests-anything`, `w23-refused-request-proves`, `w23-any-ring-attests`.
