-- Key ranges of primary and secondary indexes, in both directions.
CREATE TABLE entries (account int, sequence bigint, state text, amount int, reference text UNIQUE, PRIMARY KEY (account, sequence));
CREATE INDEX entries_by_amount ON entries (amount DESC, state);
CREATE INDEX entries_pending ON entries (sequence) WHERE state = 'pending';
INSERT INTO entries SELECT n % 3, n, CASE WHEN n % 4 = 0 THEN 'pending' ELSE 'done' END, nullif(n % 5, 0), CASE WHEN n > 2 THEN 'ref' || n END FROM generate_series(1, 12) n;
= INSERT 0 12
SELECT * FROM entries WHERE account = 1 AND sequence = 4;
> 1|4|pending|4|ref4
SELECT sequence FROM entries WHERE account = 1 AND sequence = NULL;
= SELECT 0
SELECT sequence FROM entries WHERE account = 10000000000;
= SELECT 0
SELECT sequence FROM entries WHERE account = 1.0 ORDER BY sequence;
> 1
> 4
> 7
> 10
SELECT sequence FROM entries WHERE account = 1 AND sequence > 1 AND sequence <= 7 ORDER BY sequence DESC;
> 7
> 4
SELECT sequence FROM entries WHERE 1 = account AND 7 > sequence AND sequence >= 1 AND sequence >= 2 ORDER BY sequence;
> 4
SELECT sequence FROM entries WHERE account = 1 AND sequence > 7 AND sequence < 4;
= SELECT 0
SELECT account, sequence FROM entries WHERE account IN (2, 0, 2, NULL) AND sequence < 7 ORDER BY account DESC, sequence DESC;
> 2|5
> 2|2
> 0|6
> 0|3
SELECT sequence FROM entries WHERE account IN (0, 1) AND sequence IN (3, 4, 5) ORDER BY sequence;
> 3
> 4
SELECT sequence FROM entries WHERE account = ANY ('{2,1}') AND sequence = 5;
> 5
SELECT account, sequence FROM entries WHERE (account, sequence) > (1, 7) ORDER BY account, sequence LIMIT 3;
> 1|10
> 2|2
> 2|5
SELECT amount, state FROM entries WHERE amount > 2 ORDER BY amount DESC, state;
> 4|done
> 4|pending
> 3|done
> 3|pending
SELECT amount, state FROM entries WHERE amount <= 2 AND amount > 1 ORDER BY amount, state DESC;
> 2|pending
> 2|done
> 2|done
SELECT amount FROM entries WHERE amount < 2 ORDER BY amount;
> 1
> 1
> 1
SELECT amount FROM entries ORDER BY amount DESC LIMIT 3;
> NULL
> NULL
> 4
SELECT amount FROM entries ORDER BY amount DESC NULLS LAST LIMIT 3;
> 4
> 4
> 3
SELECT amount FROM entries ORDER BY amount LIMIT 3 OFFSET 9;
> 4
> NULL
> NULL
SELECT account, sequence FROM entries WHERE amount IS NULL ORDER BY sequence;
> 2|5
> 1|10
SELECT account, sequence FROM entries WHERE amount = 2 AND state = 'done' AND account > 0 ORDER BY account;
> 1|7
> 2|2
SELECT sequence FROM entries WHERE reference = 'ref7';
> 7
SELECT sequence FROM entries WHERE reference IS NULL ORDER BY sequence;
> 1
> 2
SELECT reference FROM entries WHERE reference LIKE 'ref1%' ORDER BY reference DESC;
> ref12
> ref11
> ref10
SELECT reference FROM entries WHERE reference LIKE 'ref_1' OR reference LIKE '%5' ORDER BY 1;
> ref11
> ref5
SELECT sequence FROM entries WHERE state = 'pending' ORDER BY sequence LIMIT 2;
> 4
> 8
SELECT sequence FROM entries WHERE state = 'done' ORDER BY sequence LIMIT 2;
> 1
> 2
SELECT sequence FROM entries WHERE account = 1 OR amount = 4 OR reference = 'ref4' ORDER BY sequence;
> 1
> 4
> 7
> 9
> 10
SELECT min(amount) FROM entries;
> 1
SELECT max(amount) FROM entries;
> 4
SELECT max(sequence) FROM entries WHERE account = 2;
> 11
SELECT min(sequence) FROM entries WHERE account = 9;
> NULL
SELECT max(reference) FROM entries;
> ref9
-- Writes maintain every index.
UPDATE entries SET state = 'done', amount = 9, reference = reference || 'x' WHERE state = 'pending' AND sequence < 10;
= UPDATE 2
UPDATE entries SET state = 'pending', sequence = 100 WHERE reference = 'ref5';
= UPDATE 1
DELETE FROM entries WHERE amount = 1;
= DELETE 3
SELECT sequence FROM entries WHERE state = 'pending' ORDER BY sequence;
> 12
> 100
SELECT sequence, reference FROM entries WHERE amount = 9 ORDER BY sequence;
> 4|ref4x
> 8|ref8x
SELECT reference, sequence FROM entries WHERE reference >= 'ref' ORDER BY reference;
> ref10|10
> ref12|12
> ref3|3
> ref4x|4
> ref5|100
> ref7|7
> ref8x|8
> ref9|9
SELECT count(*) FROM entries WHERE amount >= 0;
> 7
-- A scan merges the writes of its transaction.
BEGIN;
INSERT INTO entries VALUES (1, 5, 'pending', 9, 'new');
= INSERT 0 1
DELETE FROM entries WHERE account = 1 AND sequence = 4;
= DELETE 1
SELECT sequence FROM entries WHERE account = 1 ORDER BY sequence DESC;
> 10
> 7
> 5
SELECT sequence FROM entries WHERE amount = 9 ORDER BY sequence;
> 5
> 8
ROLLBACK;
-- A subquery that locks rows as the key of a lookup.
CREATE TABLE jobs (id int PRIMARY KEY, is_done bool, priority int, due timestamp, due_day date);
CREATE INDEX ON jobs (is_done, priority DESC);
CREATE INDEX ON jobs (due);
CREATE INDEX ON jobs (due_day DESC);
INSERT INTO jobs SELECT n, CASE WHEN n < 12 THEN n % 4 = 0 END, n / 3, timestamp '2024-03-31 00:30' + n * interval '30 min', date '1999-12-26' + n FROM generate_series(1, 12) n;
DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
> 1
UPDATE jobs SET priority = priority WHERE id = ANY (ARRAY(SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE));
= UPDATE 2
-- Boolean columns.
SELECT id FROM jobs WHERE is_done ORDER BY id;
> 4
> 8
SELECT count(*) FROM jobs WHERE NOT is_done;
> 8
SELECT count(*) FROM jobs WHERE is_done IS FALSE;
> 8
SELECT count(*) FROM jobs WHERE is_done IS NOT TRUE;
> 9
-- An index that gives only the first sort key.
SELECT id FROM jobs WHERE NOT is_done ORDER BY priority DESC, id DESC LIMIT 2;
> 11
> 10
SELECT id FROM jobs WHERE NOT is_done ORDER BY priority, id LIMIT 2 OFFSET 2;
> 5
> 6
SELECT id FROM jobs WHERE NOT is_done ORDER BY is_done, priority DESC, -id LIMIT 1 OFFSET 3;
> 7
SELECT id FROM jobs WHERE NOT is_done ORDER BY priority DESC, id DESC LIMIT 0;
SELECT a.id, b.id FROM jobs a LEFT JOIN jobs b ON b.priority = a.priority AND b.id <> a.id WHERE NOT a.is_done ORDER BY a.priority DESC, b.id, a.id LIMIT 3;
> 10|9
> 11|9
> 9|10
SELECT a.id FROM jobs a JOIN jobs b ON b.id = a.id + 1 WHERE NOT a.is_done ORDER BY a.priority DESC, b.id DESC LIMIT 1;
> 11
-- Columns without a time zone, compared with a timestamptz. 02:00 and 02:30 do not exist on that day.
SET TimeZone = 'Europe/Berlin';
SELECT id FROM jobs WHERE due >= timestamptz '2024-03-31 01:00+00' AND timestamptz '2024-03-31 02:00+00' > due ORDER BY id;
> 3
> 4
> 5
> 6
SELECT id FROM jobs WHERE due::timestamptz = timestamptz '2024-03-31 01:30+00' ORDER BY id;
> 4
> 6
SELECT count(*) FROM jobs WHERE due > timestamptz '-infinity' AND due < timestamptz '294276-12-31 00:00+00';
> 11
SELECT id FROM jobs WHERE due_day > timestamptz '1999-12-29 22:30+00' AND due_day <= timestamptz '2000-01-01 23:00+00' ORDER BY id;
> 4
> 5
> 6
> 7
SELECT id FROM jobs WHERE due_day < timestamp '1999-12-29 00:00:01' ORDER BY id;
> 2
> 3
