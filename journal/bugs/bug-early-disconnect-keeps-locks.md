# A statement that arrived with its client's disconnection kept its locks

## Found by

An independent model tester (clients).

## Symptom

The transaction kept its locks while it waited behind a prepare.

## Cause

The disconnection is one event, and it canceled only a statement that was already running.

## Fix

While a connection's fiber is suspended and its peer has closed, a timer repeats the cancellation every 500 ms.

## Cost

Such a statement runs for up to 500 ms, so a short one still commits, as in PostgreSQL.

## Tests

`protocol/early_disconnect_keeps_locks`.
