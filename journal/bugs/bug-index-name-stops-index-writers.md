# A third role's index name stopped the writers of a function index

- **Found by:** an independent model tester (SQL).
- **Symptom:** A third role created an index or a key with the name of a table that an index's function read from a later schema of its path. Every write failed with 42501.
- **Cause:** A name that selects an index resolves to no object id, so [the check for hidden names](bug-overload-stops-index-writers.md) saw no new candidate.
- **Fix:** The check treats the table of that index as the candidate, and the DDL fails with 2BP01.
- **Cost:** One more lookup for each undefined relation name of an index in a third role's DDL.
- **Test:** `ddl/third_role_index_name_stops_index_writers`.
