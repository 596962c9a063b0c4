# A step-down wrote its error into a partly sent row

## Found by

An independent model tester (writers).

## Symptom

A slow pipelining client read the FATAL message as the end of a value: `writers/failover_writes_error_into_partly_sent_row`.

## Cause

A failed reply barrier cleared the whole output, including the rest of a message that a background flush had partly written.

## Fix

`MessageStream::DiscardOutput` keeps the bytes that had passed the barrier at that flush.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

`MessageStreamTest.DiscardOutputKeepsTheRestOfAPartlySentMessage`, and the reproduction.
