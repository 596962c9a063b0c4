SET lock_timeout = 120000;
SHOW lock_timeout;
> 2min
SET lock_timeout TO '1.5s';
SHOW LOCK_TIMEOUT;
> 1500ms
SET lock_timeout = '5 parsecs';
> ERROR 22023
SET lock_timeout = -1;
> ERROR 22023
SET no_such_setting = 1;
> ERROR 42704
SHOW no_such_setting;
> ERROR 42704
SET server_version = '1';
> ERROR 55P02
SET application_name = a, b;
> ERROR 22023

-- Settings are transactional.
SET application_name = 'first';
BEGIN;
SET application_name = 'second';
ROLLBACK;
SHOW application_name;
> first
BEGIN;
SET application_name = 'second';
SET LOCAL application_name = 'local';
SAVEPOINT a;
SET application_name = 'undone';
ROLLBACK TO a;
SHOW application_name;
> local
COMMIT;
SHOW application_name;
> second
SET application_name = 'failed'; SELECT 1 / 0;
> ERROR 22012
SELECT current_setting('application_name');
> second

SELECT set_config('ledger.tenant', '42', false);
> 42
SHOW ledger.tenant;
> 42
RESET ledger.tenant;
SELECT current_setting('ledger.tenant') = '', current_setting('ledger.other', true);
> t|NULL

SET TIME ZONE 'Asia/Kolkata';
SELECT '2024-01-01 00:00:00+00'::timestamptz;
> 2024-01-01 05:30:00+05:30
SET timezone = 'Nowhere/Land';
> ERROR 22023
SET search_path TO "$user", public;
SHOW search_path;
> "$user", public
SET DateStyle = ISO, MDY;
SET NAMES 'utf8';
SHOW client_encoding;
> UTF8
