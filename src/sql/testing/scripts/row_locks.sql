-- Which statements wait for a row that another transaction has locked.
CREATE TABLE jobs (id int PRIMARY KEY, state text);
INSERT INTO jobs SELECT n, 'ready' FROM generate_series(1, 4) n;
= INSERT 0 4
@holder
BEGIN;
SELECT id FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1 FOR UPDATE;
> 1
SELECT id FROM jobs WHERE id = 2 FOR SHARE;
> 2
INSERT INTO jobs VALUES (5, 'ready');
= INSERT 0 1
UPDATE jobs SET state = 'done' WHERE id = 3 AND state = 'other';
= UPDATE 0
@other
SET lock_timeout = 20;
SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
> 3
SELECT id FROM jobs ORDER BY id FOR SHARE SKIP LOCKED;
> 2
> 3
> 4
SELECT id FROM jobs WHERE id = 1 FOR KEY SHARE NOWAIT;
> ERROR 55P03
SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED;
= SELECT 0
UPDATE jobs SET state = 'done' WHERE id = 2;
> ERROR 55P03
UPDATE jobs SET state = 'done' WHERE id = 1 AND state = 'other';
= UPDATE 0
SELECT id FROM jobs WHERE id = 1 AND state = 'other' FOR UPDATE NOWAIT;
= SELECT 0
UPDATE jobs SET state = 'done' WHERE id = 5;
= UPDATE 0
UPDATE jobs SET state = 'done' WHERE id = 3;
= UPDATE 1
INSERT INTO jobs VALUES (5, 'ready') ON CONFLICT DO NOTHING;
> ERROR 55P03
@holder
COMMIT;
-- Above READ COMMITTED, only a changed row that matches causes a serialization failure.
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT count(*) FROM jobs;
> 5
@other
UPDATE jobs SET state = 'taken' WHERE id = 4;
= UPDATE 1
@holder
UPDATE jobs SET state = 'done' WHERE id = 4 AND state = 'taken';
= UPDATE 0
UPDATE jobs SET state = 'done' WHERE id = 4 AND state = 'ready';
> ERROR 40001
ROLLBACK;
