# `log dump --follow --from-index` continued in another history

## Found by

The manual stated the limit. An independent model tester (payments) wrote the reproduction.

## Symptom

`payments/known_b7_from_index_continues_other_history`: after a return to a volume snapshot, the consumer had missing and surplus rows.

## Cause

An index does not identify a history, and the command refused it only in a restored or forced group.

## Fix

Every group refuses an index above 1 without `--ignore-history`. `--resume` checks the history.

## Failed attempts

None.

## Cost

A consumer that restarts with `--from-index` fails until it uses `--resume` or adds the option.

## Tests

The reproduction. Tests that follow from an index now pass the option.
