-- The elements of a computed array are checked when the statement runs.
CREATE DOMAIN currency AS text NOT NULL CHECK (length(VALUE) = 3);
CREATE TYPE price AS (amount int, unit currency);
CREATE TABLE wallets (currencies currency[], prices price[]);
COPY wallets FROM STDIN (DELIMITER '|');
< {EUR,USD}|{"(1,EUR)",NULL}
COPY wallets (currencies) FROM STDIN;
< {EUR,EURO}
> ERROR 23514
COPY wallets (currencies) FROM STDIN;
< {NULL}
> ERROR 23502
COPY wallets (prices) FROM STDIN;
< {"(1,EURO)"}
> ERROR 23514
TABLE wallets;
> {EUR,USD}|{"(1,EUR)",NULL}
SELECT (currencies::text[] || 'CHF'::text)::currency[] FROM wallets;
> {EUR,USD,CHF}
UPDATE wallets SET currencies = currencies::text[] || 'FRANC'::text;
> ERROR 23514
CREATE DOMAIN cents AS numeric(5, 2) CHECK (VALUE > 0);
SELECT amounts::cents[] FROM (VALUES (ARRAY[1.239]), (ARRAY[2.0])) batches (amounts);
> {1.24}
> {2.00}
SELECT amounts::cents[] FROM (VALUES (ARRAY[0.001]), (ARRAY[0.002])) batches (amounts);
> ERROR 23514
PREPARE add_wallet(currency[]) AS INSERT INTO wallets VALUES ($1);
EXECUTE add_wallet('{CHF}');
EXECUTE add_wallet('{FRANC}');
> ERROR 23514
