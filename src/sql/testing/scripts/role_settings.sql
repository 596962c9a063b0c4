@main
CREATE ROLE ledger_owner;
CREATE USER migrator PASSWORD 'migrator' IN ROLE ledger_owner CONNECTION LIMIT 5;
CREATE USER reader PASSWORD 'reader';
ALTER ROLE migrator CONNECTION LIMIT -2;
> ERROR 22023
CREATE SCHEMA ledger AUTHORIZATION ledger_owner;
CREATE TABLE notes (id int);
GRANT SELECT ON notes TO migrator;
ALTER ROLE migrator SET search_path = ledger, public;
ALTER ROLE migrator SET lock_timeout = '3s';
ALTER ROLE migrator SET statement_timeout = '1h';
ALTER ROLE migrator RESET statement_timeout;
ALTER ROLE migrator SET lock_timeout = 'never';
> ERROR 22023
ALTER ROLE migrator IN DATABASE missing SET lock_timeout = 1;
> ERROR 3D000
ALTER DATABASE missing SET lock_timeout = 1;
> ERROR 3D000
SELECT rolconnlimit, cardinality(rolconfig) FROM pg_roles WHERE rolname = 'migrator';
> 5|2
CREATE FUNCTION become_owner() RETURNS text LANGUAGE sql SECURITY DEFINER
  AS $$SELECT set_config('role', 'ledger_owner', false)$$;
@migrator migrator
SELECT current_setting('lock_timeout'), current_setting('statement_timeout'), current_schema();
> 3s|0|ledger
ALTER ROLE reader SET lock_timeout = 1;
> ERROR 42501
ALTER ROLE migrator RESET ALL;
SET ROLE reader;
> ERROR 42501
SET ROLE missing;
> ERROR 22023
SELECT become_owner();
> ERROR 42501
PREPARE count_notes AS SELECT count(*) FROM notes;
EXECUTE count_notes;
> 0
SELECT count(*) FROM notes;
> 0
SET ROLE ledger_owner;
EXECUTE count_notes;
> ERROR 42501
SELECT count(*) FROM notes;
> ERROR 42501
RESET ALL;
SELECT current_user, session_user, current_setting('role');
> ledger_owner|migrator|ledger_owner
CREATE TABLE accounts (id int);
SELECT schemaname, tableowner FROM pg_tables WHERE tablename = 'accounts';
> ledger|ledger_owner
RESET ROLE;
EXECUTE count_notes;
> 0
BEGIN;
SET LOCAL ROLE ledger_owner;
SELECT current_user;
> ledger_owner
COMMIT;
BEGIN;
SET ROLE ledger_owner;
ROLLBACK;
SELECT current_user;
> migrator
SET ROLE ledger_owner;
DISCARD ALL;
SELECT current_user;
> migrator
