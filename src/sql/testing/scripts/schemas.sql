@main
CREATE SCHEMA east;
CREATE SCHEMA east;
> ERROR 42P06
CREATE SCHEMA IF NOT EXISTS east;
CREATE SCHEMA pg_west;
> ERROR 42939
CREATE SCHEMA "West";
CREATE TABLE east.accounts (id serial PRIMARY KEY, region text DEFAULT 'east');
CREATE TABLE "West".accounts (id serial PRIMARY KEY, region text DEFAULT 'west');
SELECT * FROM accounts;
> ERROR 42P01
SELECT * FROM north.accounts;
> ERROR 42P01
CREATE TABLE north.accounts (id int);
> ERROR 3F000

-- A plan belongs to its search path, and a stored expression to none.
SET search_path = east;
PREPARE open_account AS INSERT INTO accounts DEFAULT VALUES RETURNING *;
EXECUTE open_account;
> 1|east
SET search_path = north, "West", east;
EXECUTE open_account;
> 1|west
INSERT INTO east.accounts DEFAULT VALUES RETURNING *;
> 2|east
SELECT current_schema, current_schemas(true), 'east.accounts'::regclass, '"West".accounts'::regclass;
> West|{pg_catalog,West,east}|east.accounts|accounts
BEGIN;
SET LOCAL search_path = east;
SELECT max(east.accounts.id) FROM accounts;
> 2
ROLLBACK;
SELECT max(id) FROM accounts;
> 1
SELECT east.accounts.id FROM accounts;
> ERROR 42P01
SET search_path = '';
CREATE TABLE fees (id int);
> ERROR 3F000
RESET search_path;

ALTER TABLE east.accounts SET SCHEMA "West";
> ERROR 42P07
ALTER TABLE east.accounts SET SCHEMA public;
SELECT nextval('public.accounts_id_seq'), 'accounts_pkey'::regclass;
> 3|accounts_pkey
ALTER SCHEMA "West" RENAME TO west;
INSERT INTO west.accounts DEFAULT VALUES RETURNING *;
> 2|west
TRUNCATE another_database.public.accounts;
> ERROR 0A000

-- Privileges.
CREATE USER tenant PASSWORD 'tenant';
CREATE SCHEMA AUTHORIZATION tenant;
GRANT SELECT ON ALL TABLES IN SCHEMA west TO tenant;
ALTER DEFAULT PRIVILEGES IN SCHEMA west GRANT SELECT ON TABLES TO tenant;
CREATE TABLE west.fees AS SELECT 5 AS amount;
@tenant tenant
CREATE TABLE accounts (id int);
SELECT current_schema, count(*) FROM accounts;
> tenant|0
SELECT count(*) FROM west.accounts;
> ERROR 42501
CREATE SCHEMA south;
> ERROR 42501
@main
GRANT USAGE ON SCHEMA west TO tenant;
@tenant tenant
SELECT count(*), max(amount) FROM west.accounts, west.fees;
> 2|5
CREATE TABLE west.limits (id int);
> ERROR 42501
DROP SCHEMA west CASCADE;
> ERROR 42501
@main
DROP SCHEMA west;
> ERROR 2BP01
DROP SCHEMA west, east, tenant CASCADE;
DROP USER tenant;
DROP SCHEMA public CASCADE;
CREATE TABLE accounts (id int);
> ERROR 3F000
CREATE SCHEMA public;
CREATE TABLE accounts (id int);
