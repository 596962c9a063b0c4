# The ledger example created money

## Found by

An independent model tester (clients).

## Symptom

A hold to the payer's own account doubled its amount (`clients/ledger_hold_to_same_account_creates_money`). Postings of 0.025 passed the sum
check and were then rounded (`clients/ledger_rounds_postings_after_sum_check`). Reading the example for the fix showed two more: a hold
accepted NaN, and a hold with the id of an earlier entry was captured without a payout.

## Cause

Only `post_entry` checked the sum, and before rounding. A dictionary by account id lost one of two postings. The payout reused the hold's id
as an idempotency key.

## Fix

`insert_entry`, which every posting passes, checks that each amount is a whole number of cents and that they sum to zero. The schema rejects
NaN and a hold to its payer. A payout has a new entry id; `is_captured` already makes it happen once.

## Failed attempts

None.

## Cost

The example rejects `float` amounts.

## Tests

The two reproductions, and `test_invalid_amounts_and_reused_ids_move_no_money`.
