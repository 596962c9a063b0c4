@main
-- When a statement reads its snapshot, settings and literals.
CREATE TABLE cards (id int PRIMARY KEY, "limit" int, balance int, code text);

BEGIN ISOLATION LEVEL REPEATABLE READ;
PREPARE count_cards AS SELECT count(*) FROM cards;
@other
INSERT INTO cards VALUES (1, 100, 5, '007'), (7, 100, 50, 'x');
@main
EXECUTE count_cards;
> 0
COMMIT;

PREPARE read_cutoff AS SELECT timestamptz '2024-01-31 17:00';
SET TIME ZONE 'America/New_York';
EXECUTE read_cutoff;
> 2024-01-31 12:00:00-05
SELECT timestamptz '2024-01-31 17:00';
> 2024-01-31 17:00:00-05
SET TIME ZONE 'UTC';
SELECT timestamptz '2024-01-31 17:00';
> 2024-01-31 17:00:00+00
WITH setting AS MATERIALIZED (SELECT set_config('TimeZone', 'Asia/Tokyo', true))
SELECT to_timestamp(72000)::date FROM setting;
> 1970-01-02

BEGIN;
SAVEPOINT before_report;
SET TRANSACTION READ ONLY;
SET LOCAL ledger.tenant_id = '7';
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
> off
COMMIT;
SELECT current_setting('ledger.tenant_id') = '';
> t
SELECT set_config('ledger.tenant id', '7', false);
> ERROR 42602

-- These literals cannot become parameters.
SELECT id, balance FROM cards ORDER BY cards.limit, 2 DESC LIMIT 1;
> 7|50
CREATE SEQUENCE numbers;
SELECT nextval('numbers') FROM cards ORDER BY nextval('numbers');
> 1
> 2
SELECT count(*) FROM cards WHERE '007' IN (id, code);
> 2
SELECT '{1}'[1];
> ERROR 42601
SELECT - -2147483648, - -9223372036854775808;
> 2147483648|9223372036854775808

-- A driver keeps the column names of a prepared statement.
PREPARE read_cards AS SELECT * FROM cards;
ALTER TABLE cards RENAME balance TO debt;
EXECUTE read_cards;
> ERROR 0A000

CREATE TABLE currencies AS SELECT ARRAY['EUR'::bpchar] AS codes;
INSERT INTO currencies VALUES ('{USD}');
