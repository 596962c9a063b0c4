-- A literal has the same meaning whether or not the session replaces it by a parameter.
CREATE DOMAIN currency_code AS varchar(3);
CREATE DOMAIN grace_period AS interval day;
CREATE TYPE terms AS (currencies varchar(3)[], flags bit(2), grace interval day);
CREATE TABLE contracts (currency currency_code, grace grace_period, terms terms);
PREPARE echo_interval (interval) AS SELECT $1;
EXECUTE echo_interval('30'::interval day);
> 30 days
EXECUTE echo_interval('30'::grace_period);
> 30 days
PREPARE echo_number (numeric) AS SELECT $1;
EXECUTE echo_number(1.234::numeric(18, 2));
> 1.23
EXECUTE echo_number(-1.5);
> -1.5
PREPARE add_currency AS INSERT INTO contracts (currency) VALUES ($1::currency_code);
EXECUTE add_currency('USDT');
> ERROR 22001
SELECT 'USDT'::currency_code;
> USD
INSERT INTO contracts (currency) VALUES ('USDT');
> ERROR 22001
PREPARE add_grace AS INSERT INTO contracts (grace) VALUES ($1) RETURNING grace;
EXECUTE add_grace('30');
> 30 days
INSERT INTO contracts (grace) VALUES ('30') RETURNING grace;
> 30 days
INSERT INTO contracts (terms) VALUES (ROW('{USDT}', '10', '1 day'));
> ERROR 22001
INSERT INTO contracts (terms) VALUES (ROW('{USD}', '101', '1 day'));
> ERROR 22026
INSERT INTO contracts (terms) VALUES (ROW('{USD}', '10', '30')) RETURNING terms;
> ({USD},10,"30 days")
SELECT '{30}'::grace_period[];
> {"30 days"}
SELECT '{USDT}'::currency_code[];
> ERROR 22001
-- Dates and timestamps are compared without an overflow.
SELECT date '500000-01-01' > timestamp '294276-12-31', date '500000-01-01' < timestamptz 'infinity', nullif(date '500000-01-01', now());
> t|t|500000-01-01
-- A literal of a row constructor is read as the type of its field.
CREATE TYPE posting_side AS ENUM ('debit', 'credit');
CREATE TYPE posting_key AS (id int, note text);
CREATE TYPE posting_details AS (side posting_side, key posting_key, source regclass, extra jsonb, periods grace_period[], is_open boolean);
SELECT ROW('debit', '(1,a)', 'pg_class', '[1]', '{30}', 'yes')::posting_details;
> (debit,"(1,a)",pg_class,[1],"{""30 days""}",t)
