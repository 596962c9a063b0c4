# Search for a wrong `pg_xact_status` after a cancellation

The checker of an independent model tester (core) reported a wrong status three times, and the tester suspected cancellations inside savepoints. Neither that checker nor its records was found for this search.

Ten clients then ran 32,116 transactions on four voters, at all isolation levels, with 15% prepared and ten kills of the primary. About 9,900 statements ended with 57014, most inside savepoints, and 83 in `COMMIT` or `PREPARE TRANSACTION`.
Each transaction inserted a marker row outside its savepoints, and 28,752 read their id, inside or outside one. Each status, directly afterwards and at the end, agreed with the marker or was a temporary `in progress`.

A rollback to a savepoint does not change the id, and the outcome row is part of the commit record. A checker would report a false error if a cancellation rolled back its marker with a savepoint, and the transaction then committed.
That explanation is unconfirmed.
