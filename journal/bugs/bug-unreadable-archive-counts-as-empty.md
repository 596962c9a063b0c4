# `fleet start --create` took an unreadable archive for an empty one

## Found by

An independent model tester, who checked the fixes of upgrades and storage.

## Symptom

`storage/unreadable_archive_lets_fleet_found_group_again`: a replaced machine without the key file founded its group again, empty.

## Cause

`FindArchiveWithEntries` ignored every error of opening the repository.

## Fix

It lists the archive's directory, which needs no key. Only a missing or empty directory counts as no archive, and another error fails the start.

## Failed attempts

None.

## Cost

The first start fails if the directory exists but cannot be listed.

## Tests

That reproduction.
