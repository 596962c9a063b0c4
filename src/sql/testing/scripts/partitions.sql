@main
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts VALUES (1), (2), (3);
CREATE TABLE entries (id int PRIMARY KEY, day int) PARTITION BY RANGE (day);
> ERROR 0A000
CREATE TABLE entries (id serial, day int, account int REFERENCES accounts ON UPDATE CASCADE,
  amount int CHECK (amount <> 0), PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
INSERT INTO entries VALUES (1, 1, 1, 1);
> ERROR 23514
CREATE TABLE entries_0 PARTITION OF entries FOR VALUES FROM (MINVALUE) TO (10);
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (10) TO (10 + 10);
CREATE INDEX ON entries (account, day);
CREATE TABLE entries_3 PARTITION OF entries (CHECK (amount < 100), UNIQUE (amount)) FOR VALUES FROM (30) TO (40);
CREATE TABLE invalid PARTITION OF entries FOR VALUES FROM (19) TO (25);
> ERROR 42P17
CREATE TABLE invalid PARTITION OF entries FOR VALUES FROM (25) TO (25);
> ERROR 42P17
CREATE TABLE invalid PARTITION OF entries FOR VALUES FROM (NULL) TO (25);
> ERROR 42P17
CREATE TABLE invalid PARTITION OF entries FOR VALUES IN (25);
> ERROR 42P16
CREATE TABLE invalid PARTITION OF accounts FOR VALUES FROM (1) TO (2);
> ERROR 42P17

-- Routing and constraints.
INSERT INTO entries (day, account, amount) VALUES (35, 1, 5), (9, 1, 6), (10, 2, 7), (-4, 2, 8), (19, 1, 9);
INSERT INTO entries VALUES (9, 20, 1, 1);
> ERROR 23514
INSERT INTO entries VALUES (9, 30, 1, 100);
> ERROR 23514
INSERT INTO entries VALUES (9, 30, 1, 5);
> ERROR 23505
INSERT INTO entries VALUES (9, 30, 1, 5) ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO entries VALUES (9, 1, 1, 0);
> ERROR 23514
INSERT INTO entries VALUES (9, 1, 9, 1);
> ERROR 23503
INSERT INTO entries_0 VALUES (9, 1, 9, 1);
> ERROR 23503
INSERT INTO entries_0 VALUES (9, 10, 1, 1);
> ERROR 23514
INSERT INTO entries VALUES (2, 9, 1, 1);
> ERROR 23505
INSERT INTO entries VALUES (2, 9, 1, 10), (3, 10, 1, 10) ON CONFLICT (id, day) DO UPDATE SET amount = entries.amount + excluded.amount RETURNING amount;
> 16
> 17
INSERT INTO entries VALUES (2, 9, 1, 1) ON CONFLICT (id, day) DO UPDATE SET day = 11;
> ERROR 0A000
UPDATE entries_0 SET day = 11;
> ERROR 23514
UPDATE entries SET day = day + 20 WHERE id = 4 RETURNING *;
> 4|16|2|8
UPDATE entries SET day = 25 WHERE id = 4;
> ERROR 23514
SELECT tableoid::regclass, id FROM entries ORDER BY id;
> entries_3|1
> entries_0|2
> entries_1|3
> entries_1|4
> entries_1|5
DELETE FROM accounts WHERE id = 2;
> ERROR 23503
UPDATE accounts SET id = 4 WHERE id = 2;

-- Pruning and order.
SELECT id FROM entries WHERE day = 10;
> 3
SELECT id FROM entries WHERE day IN (35, 9, 10, 16, 27) ORDER BY id DESC;
> 4
> 3
> 2
> 1
SELECT id FROM entries WHERE day > 9 AND day <= 35 ORDER BY id;
> 1
> 3
> 4
> 5
SELECT id FROM entries WHERE day < 10 OR id = 1 ORDER BY id;
> 1
> 2
SELECT day FROM entries WHERE account = 1 ORDER BY day DESC LIMIT 2;
> 35
> 19
SELECT day FROM entries WHERE account = 1 ORDER BY day;
> 9
> 19
> 35
SELECT amount FROM entries ORDER BY account DESC, amount LIMIT 3;
> 8
> 17
> 5
SELECT min(id), max(id), count(*) FROM entries;
> 1|5|5
SELECT max(id) FROM entries;
> 5
SELECT amount FROM entries WHERE id = 3 AND day = 10 FOR UPDATE;
> 17
SELECT id FROM entries ORDER BY id LIMIT 3 FOR UPDATE;
> 1
> 2
> 3
SELECT d, (SELECT count(*) FROM entries WHERE day >= d) FROM (VALUES (0), (17), (NULL)) v (d);
> 0|5
> 17|2
> NULL|0
SELECT a.id, sum(amount) FROM accounts a LEFT JOIN entries e ON e.account = a.id GROUP BY 1 ORDER BY 1;
> 1|30
> 3|NULL
> 4|25

-- The default partition.
CREATE TABLE entries_other PARTITION OF entries DEFAULT;
CREATE TABLE invalid PARTITION OF entries DEFAULT;
> ERROR 42P17
INSERT INTO entries VALUES (6, 25, 1, 1), (7, 45, 1, 1);
INSERT INTO entries_other VALUES (8, 15, 1, 1);
> ERROR 23514
SELECT day FROM entries WHERE account = 1 AND day BETWEEN 15 AND 36 ORDER BY day;
> 19
> 25
> 35
CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (20) TO (30);
> ERROR 23514
CREATE TABLE entries_5 PARTITION OF entries FOR VALUES FROM (50) TO (MAXVALUE);
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname LIKE 'entries%' AND relkind IN ('r', 'p', 'I') ORDER BY 1;
> entries|p|f|NULL|RANGE (day)
> entries_0|r|t|FOR VALUES FROM (MINVALUE) TO (10)|NULL
> entries_1|r|t|FOR VALUES FROM (10) TO (20)|NULL
> entries_3|r|t|FOR VALUES FROM (30) TO (40)|NULL
> entries_5|r|t|FOR VALUES FROM (50) TO (MAXVALUE)|NULL
> entries_account_day_idx|I|f|NULL|NULL
> entries_other|r|t|DEFAULT|NULL
> entries_pkey|I|f|NULL|NULL
SELECT inhrelid::regclass::text, inhparent::regclass FROM pg_inherits WHERE inhrelid::regclass::text LIKE 'entries_5%' ORDER BY 1;
> entries_5|entries
> entries_5_account_day_idx|entries_account_day_idx
> entries_5_pkey|entries_pkey
DROP TABLE entries_other, entries_5;

-- Schema changes.
ALTER TABLE entries ADD note text DEFAULT 'none', ADD obsolete int;
ALTER TABLE entries ADD required int NOT NULL;
> ERROR 23502
ALTER TABLE entries RENAME note TO remark;
ALTER TABLE entries ALTER amount SET NOT NULL;
ALTER TABLE entries ADD CONSTRAINT small CHECK (amount < 10);
> ERROR 23514
ALTER TABLE entries ADD CONSTRAINT small CHECK (amount < 10) NOT VALID;
INSERT INTO entries_1 VALUES (20, 11, 1, 10);
> ERROR 23514
ALTER TABLE entries VALIDATE CONSTRAINT small;
> ERROR 23514
ALTER TABLE entries_1 DROP CONSTRAINT small;
> ERROR 42P16
ALTER TABLE entries DROP CONSTRAINT small;
INSERT INTO entries_1 VALUES (20, 11, 1, 10) RETURNING remark;
> none
UPDATE entries SET amount = amount + 1 WHERE id = 2 RETURNING remark;
> none
ALTER TABLE entries_1 ADD extra int;
> ERROR 42809
ALTER TABLE entries_1 DROP obsolete;
> ERROR 42P16
ALTER TABLE entries_1 RENAME remark TO other;
> ERROR 42P16
ALTER TABLE entries_1 ALTER amount DROP NOT NULL;
> ERROR 42P16
ALTER TABLE entries DROP day;
> ERROR 42P16
ALTER TABLE entries ADD extra entries_1;
> ERROR 42P16
ALTER TABLE entries ADD extra entries_1[];
> ERROR 42P16
ALTER TABLE entries ALTER remark TYPE entries_1 USING NULL;
> ERROR 42P16
CREATE TABLE saved_entries (entry entries_1);
ALTER TABLE entries ADD extra int DEFAULT 1;
> ERROR 0A000
DROP TABLE saved_entries;
ALTER TABLE ONLY entries ADD extra int;
> ERROR 42P16
DROP INDEX entries_1_account_day_idx;
> ERROR 2BP01
CREATE UNIQUE INDEX ON entries (amount);
> ERROR 0A000
CREATE UNIQUE INDEX ON entries (day, (amount % 1));
INSERT INTO entries VALUES (21, 11, 1, 3);
> ERROR 23505
DROP INDEX entries_day_expr_idx;
SELECT indexname FROM pg_indexes WHERE tablename = 'entries_1' ORDER BY 1;
> entries_1_account_day_idx
> entries_1_pkey

-- DETACH and ATTACH.
ALTER TABLE entries DETACH PARTITION entries_1;
ALTER TABLE entries DETACH PARTITION entries_1;
> ERROR 42P01
SELECT id FROM entries ORDER BY id;
> 1
> 2
DELETE FROM accounts WHERE id = 4;
> ERROR 23503
ALTER TABLE entries ATTACH PARTITION entries_1 FOR VALUES FROM (10) TO (15);
> ERROR 23514
ALTER TABLE entries ATTACH PARTITION entries_1 FOR VALUES FROM (10) TO (20);
ALTER TABLE entries ATTACH PARTITION entries_1 FOR VALUES FROM (20) TO (30);
> ERROR 42809
CREATE TABLE entries_2 (id int NOT NULL, day int NOT NULL, account int, amount int NOT NULL);
INSERT INTO entries_2 VALUES (30, 22, 9, 1);
ALTER TABLE entries ATTACH PARTITION entries_2 FOR VALUES FROM (20) TO (30);
> ERROR 42804
ALTER TABLE entries_2 ADD remark text, ADD obsolete int, ADD CONSTRAINT entries_amount_check CHECK (amount <> 0);
ALTER TABLE entries ATTACH PARTITION entries_2 FOR VALUES FROM (20) TO (30);
> ERROR 23503
INSERT INTO accounts VALUES (9);
ALTER TABLE entries ATTACH PARTITION entries_2 FOR VALUES FROM (20) TO (30);
UPDATE entries SET amount = 2 WHERE account = 9 RETURNING id, remark;
> 30|NULL
ALTER TABLE entries DROP obsolete, ADD doubled int GENERATED ALWAYS AS (amount * 2) STORED;
SELECT * FROM entries_2;
> 30|22|9|2|NULL|4
BEGIN;
DROP TABLE entries_0;
SELECT count(*) FROM entries;
> 6
ROLLBACK;
SELECT count(*) FROM entries;
> 7
DELETE FROM entries WHERE day < 12 AND remark = 'none';
SELECT count(*) FROM entries;
> 4
TRUNCATE accounts;
> ERROR 0A000
TRUNCATE accounts, entries;
SELECT count(*) FROM entries_3;
> 0
DROP TABLE accounts CASCADE;
INSERT INTO entries_3 VALUES (1, 30, 1, 1);
DROP TABLE entries;
SELECT count(*) FROM pg_class WHERE relname LIKE 'entries%';
> 0

-- Keys and indexes in the order of pg_dump.
CREATE TABLE events (at timestamptz, id int NOT NULL) PARTITION BY RANGE (at);
CREATE TABLE events_old PARTITION OF events FOR VALUES FROM (MINVALUE) TO ('2024-01-01 00:00+00');
CREATE TABLE events_other PARTITION OF events DEFAULT;
INSERT INTO events VALUES ('2023-05-01', 2), (NULL, 1), ('2025-01-01', 3);
UPDATE events SET at = '2020-01-01' WHERE id = 3;
SELECT id FROM events WHERE at IS NULL;
> 1
CREATE INDEX events_id ON ONLY events (id);
CREATE INDEX CONCURRENTLY events_old_id ON events_old (id);
CREATE INDEX events_other_at ON events_other (at);
ALTER INDEX events_id ATTACH PARTITION events_old_id;
ALTER INDEX events_id ATTACH PARTITION events_other_at;
> ERROR 42P17
SELECT indisvalid FROM pg_index WHERE indexrelid = 'events_id'::regclass;
> f
SELECT id FROM events WHERE id = 1;
> 1
CREATE INDEX events_other_id ON events_other (id);
ALTER INDEX events_id ATTACH PARTITION events_other_id;
SELECT indisvalid FROM pg_index WHERE indexrelid = 'events_id'::regclass;
> t
SELECT id FROM events WHERE at < '2024-01-01'::date OR at IS NULL ORDER BY id;
> 1
> 2
> 3
-- ONLY does not keep the keys of the partitions. A foreign key depends on its referenced columns.
CREATE TABLE only_accounts (filler int, id int PRIMARY KEY);
CREATE TABLE only_parent (day int CONSTRAINT only_check CHECK (day > 0), id int CONSTRAINT only_foreign REFERENCES only_accounts,
  CONSTRAINT only_primary PRIMARY KEY (day, id), CONSTRAINT only_unique UNIQUE (id, day)) PARTITION BY RANGE (day);
CREATE TABLE only_child PARTITION OF only_parent DEFAULT;
INSERT INTO only_accounts VALUES (0, 1);
INSERT INTO only_parent VALUES (1, 1);
SELECT refobjsubid, deptype FROM pg_depend JOIN pg_constraint c ON objid = c.oid
  WHERE conrelid = 'only_parent'::regclass AND refobjid = 'only_accounts'::regclass;
> 2|n
ALTER TABLE ONLY only_parent DROP CONSTRAINT only_primary, DROP CONSTRAINT only_check;
> ERROR 42P16
ALTER TABLE ONLY only_parent DROP CONSTRAINT only_unique;
ALTER TABLE ONLY only_parent DROP CONSTRAINT only_primary, DROP CONSTRAINT only_foreign;
SELECT conname FROM pg_constraint WHERE conrelid = 'only_child'::regclass;
> only_check
INSERT INTO only_parent VALUES (1, 1), (1, 2);
SELECT * FROM only_parent ORDER BY id;
> 1|1
> 1|1
> 1|2
