@main
SELECT uuid_generate_v4();
> ERROR 42883
CREATE EXTENSION plpgsql;
> ERROR 42710
CREATE OR REPLACE LANGUAGE plpgsql;
CREATE EXTENSION missing;
> ERROR 0A000
CREATE USER app PASSWORD 'app';
@app app
CREATE EXTENSION pgcrypto;
> ERROR 42501
@main
CREATE SCHEMA crypto;
CREATE EXTENSION pgcrypto WITH SCHEMA crypto;
CREATE EXTENSION "uuid-ossp" CASCADE;
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
SELECT extname, extversion, extnamespace::regnamespace FROM pg_extension ORDER BY 1;
> pgcrypto|1.3|crypto
> plpgsql|1.0|pg_catalog
> uuid-ossp|1.1|public
SELECT digest('a', 'sha1');
> ERROR 42883
SELECT crypto.digest('a', 'SHA1'), crypto.digest('\x00'::bytea, 'md5');
> \x86f7e437faa5a7fce15d1ddcb9eaeaea377667b8|\x93b885adfe0da089cdf634904fd59f71
SELECT crypto.digest('a', 'missing');
> ERROR 22023
SELECT crypto.hmac('a', 'key', 'sha1'), crypto.hmac('', '', 'md5');
> \x0db21f05052f323e714ef9bf1f7b000ffe97e8a0|\x74e6f7298a9c2d168935f58c001bad88
SELECT length(crypto.gen_random_bytes(16));
> 16
SELECT crypto.gen_random_bytes(0);
> ERROR 39000
SELECT uuid_generate_v3(uuid_ns_dns(), 'example.org'), uuid_generate_v5(uuid_ns_url(), 'a');
> 04738bdf-b25a-3829-a801-b21a1d25095b|e1407479-3136-56c0-9908-bb02fb0339e2
SELECT uuid_nil(), substr(uuid_generate_v1mc()::text, 15, 1);
> 00000000-0000-0000-0000-000000000000|1
CREATE TABLE payments (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), amount int);
INSERT INTO payments (amount) VALUES (1), (2);
@app app
SELECT substr(uuid_generate_v4()::text, 15, 1);
> 4
DROP EXTENSION "uuid-ossp";
> ERROR 42501
@main
DROP FUNCTION uuid_nil();
> ERROR 2BP01
DROP EXTENSION "uuid-ossp";
> ERROR 2BP01
DROP EXTENSION "uuid-ossp" CASCADE;
INSERT INTO payments (amount) VALUES (3);
> ERROR 23502
DROP SCHEMA crypto CASCADE;
SELECT extname FROM pg_extension;
> plpgsql
