CREATE TABLE accounts (
  id bigint PRIMARY KEY,
  code text UNIQUE,
  balance numeric(12, 2) NOT NULL DEFAULT 0 CHECK (balance >= 0),
  CHECK (accounts.id > 0 OR code IS NULL)) WITH (fillfactor = 90);
CREATE TABLE accounts (id int);
> ERROR 42P07
CREATE TABLE IF NOT EXISTS accounts (id int);
CREATE TABLE accounts_pkey (id int);
> ERROR 42P07
CREATE TABLE postings (id serial PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE, memo text);
SELECT conname FROM pg_constraint WHERE conrelid IN ('accounts'::regclass, 'postings'::regclass) ORDER BY 1;
> accounts_balance_check
> accounts_check
> accounts_code_key
> accounts_pkey
> postings_account_fkey
> postings_pkey

-- Invalid definitions.
CREATE TABLE bad (a int, a int);
> ERROR 42701
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY);
> ERROR 42P16
CREATE TABLE bad (a int, PRIMARY KEY (b));
> ERROR 42703
CREATE TABLE bad (a int NULL NOT NULL);
> ERROR 42601
CREATE TABLE bad (a serial DEFAULT 1);
> ERROR 42601
CREATE TABLE bad (a no_such_type);
> ERROR 42704
CREATE TABLE bad (a json PRIMARY KEY);
> ERROR 42704
CREATE TABLE bad (a int DEFAULT 'x');
> ERROR 22P02
CREATE TABLE bad (a int CHECK (a + 1));
> ERROR 42804
CREATE TABLE bad (a text REFERENCES accounts);
> ERROR 42804
CREATE TABLE bad (a numeric REFERENCES accounts (balance));
> ERROR 42830
CREATE TABLE other.bad (a int);
> ERROR 3F000

INSERT INTO accounts (id, code) VALUES (1, 'a'), (2, 'b');
INSERT INTO postings (account, memo) VALUES (1, '10'), (2, '20'), (2, NULL);

-- ADD COLUMN gives old rows the default of that moment.
ALTER TABLE postings ADD COLUMN state text NOT NULL DEFAULT 'old';
ALTER TABLE postings ALTER state SET DEFAULT 'new', ADD COLUMN IF NOT EXISTS state int;
ALTER TABLE postings ADD COLUMN required int NOT NULL;
> ERROR 23502
ALTER TABLE postings ADD COLUMN number bigserial UNIQUE;
INSERT INTO postings (account) VALUES (1);
SELECT * FROM postings ORDER BY id;
> 1|1|10|old|1
> 2|2|20|old|2
> 3|2|NULL|old|3
> 4|1|NULL|new|4
ALTER TABLE postings DROP COLUMN number, DROP COLUMN IF EXISTS missing;
SELECT nextval('postings_number_seq');
> ERROR 42P01
ALTER TABLE postings ADD number int;

-- Type changes.
ALTER TABLE postings ALTER memo TYPE int;
> ERROR 42804
ALTER TABLE postings ALTER memo TYPE int USING memo::int + id;
ALTER TABLE postings ALTER account TYPE bigint, ALTER id TYPE bigint;
ALTER TABLE postings ALTER state TYPE varchar(2);
> ERROR 22001
ALTER TABLE postings ALTER account TYPE bigint USING account + 5;
> ERROR 23503
SELECT * FROM postings WHERE id = 2;
> 2|2|22|old|NULL

-- The actions of one statement run in PostgreSQL's order, and each USING reads the old row.
CREATE TABLE pair (a int, b int DEFAULT 0 CONSTRAINT pair_a_key CHECK (b >= 0));
INSERT INTO pair VALUES (1, 2);
ALTER TABLE pair ADD UNIQUE (a), ADD CHECK (c > 0), ADD c int, ALTER a TYPE bigint USING b, ALTER b TYPE bigint USING a;
ALTER TABLE pair ALTER b TYPE bool USING b > 0, ALTER b DROP DEFAULT, DROP CONSTRAINT pair_a_key;
SELECT * FROM pair;
> 2|t|NULL
DROP INDEX pair_a_key1;
> ERROR 2BP01

-- Constraints on existing rows.
ALTER TABLE postings ALTER memo SET NOT NULL;
> ERROR 23502
ALTER TABLE postings ALTER id DROP NOT NULL;
> ERROR 42P16
ALTER TABLE postings ADD CHECK (memo < 20);
> ERROR 23514
ALTER TABLE postings ADD CONSTRAINT small CHECK (memo < 20) NOT VALID;
ALTER TABLE postings ADD CONSTRAINT small CHECK (true);
> ERROR 42710
ALTER TABLE postings VALIDATE CONSTRAINT small;
> ERROR 23514
ALTER TABLE postings RENAME memo TO amount;
INSERT INTO postings (amount) VALUES (30);
> ERROR 23514
ALTER TABLE postings RENAME CONSTRAINT small TO tiny;
ALTER TABLE postings DROP CONSTRAINT small;
> ERROR 42704
ALTER TABLE postings DROP CONSTRAINT tiny, DROP CONSTRAINT IF EXISTS small;
ALTER TABLE postings ADD UNIQUE (account);
> ERROR 23505
CREATE UNIQUE INDEX one_per_account ON postings (account DESC) WHERE amount IS NOT NULL;
INSERT INTO postings (account, amount) VALUES (1, 5);
> ERROR 23505
ALTER TABLE postings DROP amount;
DROP INDEX one_per_account;
> ERROR 42704

-- A primary key can be added and dropped.
CREATE TABLE heap (a int, b text);
INSERT INTO heap VALUES (2, 'x'), (1, 'x'), (NULL, 'y');
CREATE INDEX CONCURRENTLY heap_by_b ON heap (b);
ALTER TABLE heap ADD PRIMARY KEY (a);
> ERROR 23502
DELETE FROM heap WHERE b = 'y';
ALTER TABLE heap ADD PRIMARY KEY (b);
> ERROR 23505
ALTER TABLE heap ADD PRIMARY KEY (a);
INSERT INTO heap VALUES (1, 'z');
> ERROR 23505
DROP INDEX heap_pkey;
> ERROR 2BP01
ALTER TABLE heap DROP CONSTRAINT heap_pkey;
INSERT INTO heap VALUES (1, 'x');
SELECT a FROM heap WHERE b = 'x' ORDER BY a;
> 1
> 1
> 2
BEGIN;
CREATE INDEX CONCURRENTLY ON heap (a);
> ERROR 25001
ROLLBACK;
DROP TABLE heap_by_b;
> ERROR 42809
ALTER INDEX heap_by_b RENAME TO renamed;
ALTER TABLE heap ADD UNIQUE USING INDEX renamed;
> ERROR 42809
DROP INDEX renamed;
BEGIN;
CREATE UNIQUE INDEX built_first ON postings (id, state);
ALTER TABLE postings ADD CONSTRAINT adopted UNIQUE USING INDEX built_first;
DROP INDEX adopted;
> ERROR 2BP01
ROLLBACK;

-- DDL is transactional.
BEGIN;
ALTER TABLE heap RENAME TO swapped;
CREATE TABLE heap (c int);
INSERT INTO heap VALUES (7);
SAVEPOINT a;
TRUNCATE heap;
DROP TABLE swapped;
ROLLBACK TO a;
@other
CREATE TABLE unrelated (id int);
@
SELECT (SELECT c FROM heap), (SELECT count(*) FROM swapped), (SELECT count(*) FROM unrelated);
> 7|3|0
ROLLBACK;
SELECT count(a) FROM heap;
> 3
BEGIN;
INSERT INTO heap VALUES (8, 'before');
TRUNCATE heap;
INSERT INTO heap VALUES (9, 'after');
COMMIT;
SELECT * FROM heap;
> 9|after

-- Dependencies.
TRUNCATE accounts;
> ERROR 0A000
DROP TABLE accounts;
> ERROR 2BP01
ALTER TABLE accounts DROP COLUMN id;
> ERROR 2BP01
TRUNCATE accounts RESTART IDENTITY CASCADE;
INSERT INTO postings (account) VALUES (NULL) RETURNING id;
> 1
BEGIN;
DROP TABLE accounts, postings;
ROLLBACK;
DROP TABLE IF EXISTS accounts, missing CASCADE;
INSERT INTO postings (account) VALUES (99);
VACUUM ANALYZE postings;
ANALYZE missing;
> ERROR 42P01

-- Stored expressions keep their grouping.
CREATE TABLE grouped (a int, b int, p bool, q bool,
  c int DEFAULT (1 + 2) * -(3 - 5) CHECK (c = 6),
  d text DEFAULT (1 + 1)::text || ('a' || 'b'),
  CHECK (NOT (a = 1 AND b = 1)),
  CHECK ((p OR q) IS NOT NULL),
  CHECK ((a IS NULL) = (b IS NULL)),
  CHECK ((p AND q) = (a BETWEEN (b - 1) AND (b + 1))),
  CHECK ((a + b) IN (3, 11) AND (a < 0 OR b > 0)),
  CHECK ((a > 0) IS TRUE AND (NOT p) IS NOT UNKNOWN),
  CHECK ((d || 'x') LIKE ('%' || 'x') AND (a - (b - 1)) IS DISTINCT FROM (-1)::int));
INSERT INTO grouped (a, b, p, q) VALUES (1, 2, true, true), (1, 10, false, true) RETURNING c, d;
> 6|2ab
> 6|2ab
CREATE TABLE spelled (t text, n numeric, d timestamptz, j jsonb,
  a timestamp DEFAULT (now() AT TIME ZONE 'utc'),
  b timestamptz DEFAULT CURRENT_TIMESTAMP(3) + interval '7' day,
  c uuid DEFAULT gen_random_uuid(),
  e char(3) DEFAULT CAST('abc' AS char(3)),
  f boolean DEFAULT 'f'::boolean,
  g double precision DEFAULT -1.5e0::double precision,
  h text[] DEFAULT ARRAY['a', E'b\\c']::varchar(5)[],
  i date DEFAULT CURRENT_DATE,
  k text DEFAULT current_user,
  CHECK (t ~ '^[A-Z]{3}$' AND t NOT IN ('XXX') AND trim(t) <> '' AND substring(t FROM 1 FOR 1) <> 'x'),
  CHECK (position('x' IN t) = 0 AND char_length(t) NOT BETWEEN 4 AND 5 AND t NOT ILIKE 'x%' ESCAPE '!'),
  CHECK (CASE WHEN n > 0 THEN n = round(n, 2) ELSE coalesce(nullif(n, 0), greatest(n, 1)) IS NOT NULL END),
  CHECK (extract(year FROM d AT TIME ZONE 'UTC') > 2000 AND d > timestamp with time zone '2001-01-01 00:00+00'),
  CHECK (j ->> 'kind' = ANY (ARRAY['a', 'b']) AND (j -> 'x' ->> 'y')::numeric(5, 2) < 2));
INSERT INTO spelled (t, n, d, j) VALUES ('EUR', 1.25, now(), '{"kind": "a"}') RETURNING e, f, g, h;
> abc|f|-1.5|{a,"b\\c"}
