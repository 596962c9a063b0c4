-- The locks of a large transaction are stored as hashes.
CREATE TABLE postings (id int PRIMARY KEY);
BEGIN; DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$;
SAVEPOINT before_load; DO $$ BEGIN PERFORM pg_advisory_xact_lock_shared(2); END $$;
INSERT INTO postings SELECT generate_series(1, 20000);
DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$;
SELECT objid, mode FROM pg_locks WHERE locktype = 'advisory' ORDER BY 1;
> 1|ExclusiveLock
> 2|ShareLock
ROLLBACK TO before_load;
SELECT objid FROM pg_locks WHERE locktype = 'advisory';
> 1
SELECT pg_try_advisory_lock(1);
> t
PREPARE TRANSACTION 'load';
> ERROR 0A000
