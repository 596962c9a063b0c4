# Any role could use up the object identifiers

## Found by

An independent model tester (access control).

## Symptom

After minutes of rolled back temporary enums, `CREATE` and `TRUNCATE` failed with 2200H for every role, also after a restart
(`access/object_identifiers_run_out_permanently`).

## Cause

Identifiers and keyspaces came from one counter that ended at 2^29 - 1.

## Fix

`IdentifierAllocator` lets the counter continue, and maps its values onto the same range. After a wraparound:
- It skips the identifiers of the newest catalog, of its own transaction and of the temporary schemas of sessions. Every allocation holds a weak table
  lock on its block of 1,024 identifiers, and a block that another open or prepared transaction holds is skipped.
- A new sequence resets its counter, which an earlier one can have left.
- Keyspaces come from a second counter above 2^29, because the engine hides a dropped keyspace permanently. One that a transaction has rolled back is
  used again.
Release 0.2.0 reads all of this, and refuses to allocate as it did before, so no new format is needed.

## Failed attempts

Running the SQL scripts and the black-box tests with a counter that starts at the wraparound showed two defects of the first fix:
- `LIKE ... INCLUDING IDENTITY` lost the start value, because the counter was reset before that was copied.
- The change stream listed definitions by identifier, so a new table could precede the rename that frees its name. Renames now come first.

Restarting the counter was rejected, because a primary of 0.2.0 would then issue identifiers that are in use.

## Cost

About 3.7 billion keyspaces can be committed after the first wraparound. As in PostgreSQL, a stored `regclass` of a dropped object can then name
another one. After a wraparound, each statement that allocates reads the whole catalog once; not measured.
Two holders are not protected during a complete cycle: a transaction that 0.2.0 has prepared, and the empty temporary schema of a session on a former
primary.

## Tests

`src/sql/catalog/identifier_allocator_test.cc`, which sets the counter. `test_exhausted_object_identifiers` in
`tests/operations/test_schema_repairs.py` exhausts a group under 0.2.0, upgrades it and returns.
`src/server/change_stream/record_formatter_test.cc` checks the order of definitions.
The reproduction passed on a slow machine without reaching the end of the counter. It now has no verdict then, and stops at the wraparound.
