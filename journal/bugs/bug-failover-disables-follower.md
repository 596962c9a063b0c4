# A failover disables a PostgreSQL follower

## Found by

An independent model tester (migration).

## Symptom

The old side got no later write, and no return was possible.

## Cause

PostgreSQL applies `disable_on_error` also to a lost connection.

## Fix

The option is omitted. `status` prints the number of errors, and `start` fails after three.

## Tests

`migration/failover_disables_postgresql_follower`.
