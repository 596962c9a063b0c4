# `verify` exceeded a memory limit of 256 MB

## Found by

An independent model tester (runtime).

## Symptom

With a million small rows and one index, its peak memory was 480 MiB.

## Cause

One pass of the log model took up to 256 MiB.

## Fix

A pass takes 48 MiB.

## Failed attempts

None.

## Cost

A long log is read up to 5.3 times as often.

## Tests

`storage/verify_exceeds_256_mb`.
