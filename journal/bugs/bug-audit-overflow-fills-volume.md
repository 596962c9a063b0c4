# Audit records fill the data volume

## Found by

An independent model tester (access).

## Symptom

With 400 MB free and no reader of stderr, audited reads made commits fail with 53100. No release had this bug.

## Cause

The overflow file ignored the free space.

## Fix

It leaves 1.5 times `minimum_free_space_mb` free, and counts the records that it drops.

## Cost

One `statvfs` for each record that overflows.

## Tests

`access/audit_overflow_fills_data_volume`.
