CREATE TABLE tenants (id int PRIMARY KEY, region int, kind int);
INSERT INTO tenants VALUES (1, 1, 1), (2, 1, 1);
CREATE TABLE accounts (id int PRIMARY KEY, region int);
INSERT INTO accounts SELECT g, g % 2 FROM generate_series(1, 10) g;
CREATE TABLE entries (id int PRIMARY KEY, tenant int, account int, kind int, amount int);
INSERT INTO entries SELECT g, 1 + g % 2, 1 + g / 2 % 10, 1, (1 + g % 2) * 100 FROM generate_series(1, 40) g;
ANALYZE tenants, accounts, entries;
SET app.tenant = 0;
CREATE FUNCTION use_tenant(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM set_config($$app.tenant$$, id::text, true); RETURN id; END';
SELECT use_tenant(id), (WITH own AS MATERIALIZED (SELECT * FROM entries e WHERE e.kind = t.kind AND e.tenant = current_setting('app.tenant')::int) SELECT sum(amount) FROM own) FROM tenants t;
-- expected: SELECT 2 [('1', '2000'), ('2', '4000')]
