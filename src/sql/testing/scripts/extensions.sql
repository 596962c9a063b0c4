@main
SELECT uuid_generate_v4();
CREATE EXTENSION plpgsql;
CREATE OR REPLACE LANGUAGE plpgsql;
CREATE EXTENSION missing;
CREATE USER app;
@app app
CREATE EXTENSION pgcrypto;
@main
CREATE SCHEMA crypto;
CREATE EXTENSION pgcrypto WITH SCHEMA crypto;
CREATE EXTENSION "uuid-ossp" CASCADE;
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
SELECT extname, extversion, extnamespace::regnamespace FROM pg_extension ORDER BY 1;
SELECT digest('a', 'sha1');
SELECT crypto.digest('a', 'SHA1'), crypto.digest('\x00'::bytea, 'md5');
SELECT crypto.digest('a', 'missing');
SELECT crypto.hmac('a', 'key', 'sha1'), crypto.hmac('', '', 'md5');
SELECT length(crypto.gen_random_bytes(16));
SELECT crypto.gen_random_bytes(0);
SELECT uuid_generate_v3(uuid_ns_dns(), 'example.org'), uuid_generate_v5(uuid_ns_url(), 'a');
SELECT uuid_nil(), substr(uuid_generate_v1mc()::text, 15, 1);
CREATE TABLE payments (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), amount int);
INSERT INTO payments (amount) VALUES (1), (2);
@app app
SELECT substr(uuid_generate_v4()::text, 15, 1);
DROP EXTENSION "uuid-ossp";
@main
DROP FUNCTION uuid_nil();
DROP EXTENSION "uuid-ossp";
DROP EXTENSION "uuid-ossp" CASCADE;
INSERT INTO payments (amount) VALUES (3);
DROP SCHEMA crypto CASCADE;
SELECT extname FROM pg_extension;
