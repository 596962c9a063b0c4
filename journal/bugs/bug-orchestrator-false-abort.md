# The example orchestrator answered "aborted" for a committed payment

## Found by

An independent model tester (clients).

## Symptom

A payment that was resubmitted to a second orchestrator was answered `aborted`, and then committed by the first
(`clients/orchestrator_answers_aborted_for_committed_payment`).

## Cause

It took an absent row for final, although another orchestrator held it in a prepared transaction.

## Fix

Before it reads the row, `has_payment` inserts the key and rolls back, which waits for any prepared attempt.

## Failed attempts

None. Repeating only after 55P03 would miss an attempt that failed for another reason, such as a failover.

## Cost

One more statement for each failed payment. Its answer waits until the other orchestrator has decided.

## Tests

The reproduction.
