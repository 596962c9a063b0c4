# Renewing a certificate as root makes it unreadable for the service

## Found by

An independent model reader of the manual (operator pages).

## Symptom

The runbook replaced both files with `install -m 600`. Run as root, that left files which the packaged service, running as `tallydb`, cannot read.

## Cause

`install` creates a new file that belongs to the caller.

## Fix

The runbook uses `cp`, which keeps the owner and mode of the existing file.

## Failed attempts

None.

## Cost

None.

## Tests

`test_renew_a_certificate` runs the runbook's commands on files of another owner, and checks their owner and mode.
