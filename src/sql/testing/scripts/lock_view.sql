@main
CREATE TABLE accounts (id int);
BEGIN;
INSERT INTO accounts VALUES (1);
LOCK TABLE accounts IN SHARE MODE;
SELECT pg_try_advisory_lock(4294967298), pg_try_advisory_xact_lock_shared(3, 4);
> t|t
SELECT locktype, mode, granted, pid = pg_backend_pid() FROM pg_locks
  WHERE relation = 'accounts'::regclass ORDER BY mode;
> relation|RowExclusiveLock|t|t
> relation|ShareLock|t|t
SELECT classid, objid, objsubid, mode FROM pg_locks WHERE locktype = 'advisory' ORDER BY 1;
> 1|2|1|ExclusiveLock
> 3|4|2|ShareLock
COMMIT;
SELECT objid FROM pg_locks WHERE locktype = 'advisory' OR relation = 'accounts'::regclass;
> 2
