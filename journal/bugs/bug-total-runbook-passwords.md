# The runbook for a fleet's total could not log in

## Found by

An independent model tester (payments).

## Symptom

With secrets of their own, the restored copies refused every login (`payments/total_runbook_fails_with_own_secrets`). The runbook also
referred to a step that discards the coordinators' logs.

## Cause

A restored group keeps its passwords, and `fleet init` generates new ones.

## Fix

The runbook copies the password files, and keeps the coordinators' logs.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
