# The example orchestrator could not finish a logged decision

## Found by

An independent model tester (payments).

## Symptom

It retried forever, without output, after an operator's opposite decision (`payments/orchestrator_hangs_after_opposite_decision`). After the
expiry of its first outcome it exited at every start, and left the second branch prepared
(`payments/known_e3_decision_after_outcome_expiry`).

## Cause

psycopg maps 55000 to `OperationalError`, which was retried. 42704 was not handled.

## Fix

55000 ends the program with the gid and the remedy, and retried errors are printed. A gid now ends with the payment's id, so after 42704 the
payment's row shows whether the branch was committed.

## Failed attempts

None. Ignoring 42704 would credit the merchant for a debit that was rolled back.

## Cost

A gid that the old example has logged has no payment id, so its 42704 still needs an operator.

## Tests

The two reproductions.
