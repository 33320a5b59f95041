# FG1: a program that tidies up old versions deleted the live files

**State:** fixed

## How it showed

A model, trying to break the fixes of the gateway, found it. It deleted each listed version but `null`.

## Cause

[GW3](GW3.md)'s fix listed the current version by its number, and let a delete of that number delete the object.

## Fix

A delete by number is refused again, whichever version it names.

## Cost

A tool that empties such a project by its listed versions gets errors. It must delete the objects.

## Tests

`s3::history::a_listed_id_stays_with_its_version`.
