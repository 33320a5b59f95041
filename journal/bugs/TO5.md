# TO5: `salvage` knew a restored project by a name that it no longer had

**State:** fixed

## How it showed

A model restored `reef` as `atoll`. `salvage --project atoll` found nothing, and the files came out under the name that another's project had taken.

## Cause

Of all the names that a project had had, the last in the alphabet won.

## Fix

The latest restoration's name wins. The id after a shared name is in hex, as other commands print it.

## Cost

A script that spelt such a folder's decimal id must change.

## Tests

`a_project_is_known_by_its_latest_name` in `server/src/salvage.rs`.
