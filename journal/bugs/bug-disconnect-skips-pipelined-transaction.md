# A pipeline continued after a disconnect had cancelled one of its transactions

## Found by

An independent model tester (protocol).

## Symptom

A client pipelined two autocommit inserts and disconnected during the first. Only the second committed.

## Cause

The disconnect cancelled the session once. The next command cycle cleared the interrupt and ran the buffered messages.

## Fix

A 57014 after the peer has closed ends the connection. A routine that catches `query_canceled` still decides the outcome of its statement.

## Failed attempts

None.

## Cost

A statement timeout or CopyFail also ends the pipeline of a client that has closed or half-closed its socket.

## Tests

`tests/bugs/drivers/disconnect_skips_pipelined_transaction.py`.
