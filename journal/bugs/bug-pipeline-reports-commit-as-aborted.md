# A pipeline reported a committed transaction as aborted

## Found by

The [promise audit](promise-audit.md).

## Symptom

`recorded/pipeline_reports_sequenced_commit_as_aborted`: after a step-down, libpq returned `PGRES_PIPELINE_ABORTED` for a `COMMIT`, a
`PREPARE TRANSACTION` and an implicit transaction, all of which became durable.

## Cause

The server discards withheld replies, and sent a FATAL error of class 08. A client takes that as the reply to its first unanswered
command, and the protocol defines the later ones up to Sync as skipped.

## Fix

`WithheldCommands` detects a command cycle that can have committed after a command whose reply is withheld. The server then sends the reason
as a warning and closes the connection, so each command gets a connection error.

A separate Parse of the unnamed statement has the same messages as a single command (`access/unnamed_prepare_reports_commit_as_aborted`), so every
Parse counts as a command. So does a Describe of a portal that follows no Bind. A pooler can report the disconnection by an error of its own, so the
limit of P2 stays.

## Failed attempts

None. Sending the earlier replies was rejected: they can reveal writes that are not durable.

## Cost

Such a client gets a disconnection instead of 08006 or 08007. That includes a single statement that is parsed and committed in one round trip. Speed not measured.

## Tests

The two reproductions, and `WireServerTest.SendsNoErrorForCommandBeforeUnknownCommit`. Its single command, which must get 08007, is now parsed in an earlier round trip.
