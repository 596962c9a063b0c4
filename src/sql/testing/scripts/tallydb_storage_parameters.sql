CREATE TABLE accounts (id int PRIMARY KEY, balance bigint) WITH (row_locking = 'escrow', fillfactor = 70);
SELECT reloptions FROM pg_class WHERE relname = 'accounts';
> {row_locking=escrow,fillfactor=70}
ALTER TABLE accounts SET (row_locking = 'shared');
> ERROR 22023
ALTER TABLE accounts SET (row_locking = escrow, row_locking = exclusive);
> ERROR 22023
CREATE INDEX ON accounts (balance) WITH (row_locking = escrow);
> ERROR 22023

-- A change waits for no writer.
BEGIN;
INSERT INTO accounts VALUES (1, 0);
PREPARE TRANSACTION 'open';
ALTER TABLE accounts SET (row_locking = Exclusive);
SELECT reloptions FROM pg_class WHERE relname = 'accounts';
> {fillfactor=70,row_locking=exclusive}
ALTER TABLE accounts RESET (row_locking, fillfactor);
SELECT reloptions FROM pg_class WHERE relname = 'accounts';
> NULL
COMMIT PREPARED 'open';

CREATE TABLE copies WITH (row_locking = escrow) AS SELECT * FROM accounts;
SELECT reloptions FROM pg_class WHERE relname = 'copies';
> {row_locking=escrow}
