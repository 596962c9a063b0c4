-- PostgreSQL does not apply the mode of a named constraint to a later partition.
CREATE TABLE accounts (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE entries (account_id int CONSTRAINT has_account REFERENCES accounts INITIALLY DEFERRED) PARTITION BY RANGE (account_id);
CREATE TABLE old_entries (account_id int);
BEGIN;
SET CONSTRAINTS has_account IMMEDIATE;
SAVEPOINT unchanged;
CREATE TABLE new_entries PARTITION OF entries DEFAULT;
> ERROR 0A000
ROLLBACK TO unchanged;
ALTER TABLE entries ATTACH PARTITION old_entries DEFAULT;
> ERROR 0A000
ROLLBACK TO unchanged;
CREATE TABLE new_accounts PARTITION OF accounts DEFAULT;
> ERROR 0A000
ROLLBACK TO unchanged;
SET CONSTRAINTS has_account DEFERRED;
CREATE TABLE new_entries PARTITION OF entries DEFAULT;
SET CONSTRAINTS ALL IMMEDIATE;
CREATE TABLE new_accounts PARTITION OF accounts DEFAULT;
SET CONSTRAINTS has_account DEFERRED;
CREATE TABLE IF NOT EXISTS new_entries PARTITION OF entries DEFAULT;
COMMIT;
