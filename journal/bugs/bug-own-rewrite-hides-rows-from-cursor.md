# A cursor's function reads a table as empty after its transaction rewrites it

## Found by

An independent model tester (migrations).

## Symptom

A `STABLE` function returns NULL for an existing balance after `ADD PRIMARY KEY` (`access/stable_function_reads_rewritten_table_as_empty`).

## Cause

The copied rows are writes that follow the cursor's snapshot. Only a rewrite by another transaction was refused.

## Fix

The transaction records its write count at each rewrite. A statement that sees fewer writes cannot read that table.

## Failed attempts

None.

## Cost

Such a read gives 0A000. Speed was not measured.

## Tests

The reproduction. It replaces the tester's SQL case, which could not accept both PostgreSQL's result and a refusal.
