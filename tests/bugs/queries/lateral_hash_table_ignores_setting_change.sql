CREATE TABLE tenants (id int PRIMARY KEY, region int, kind int);
INSERT INTO tenants VALUES (1, 1, 1), (2, 1, 1);
CREATE TABLE accounts (id int PRIMARY KEY, region int);
INSERT INTO accounts SELECT g, g % 2 FROM generate_series(1, 10) g;
CREATE TABLE entries (id int PRIMARY KEY, tenant int, account int, kind int, amount int);
INSERT INTO entries SELECT g, 1 + g % 2, 1 + g / 2 % 10, 1, (1 + g % 2) * 100 FROM generate_series(1, 40) g;
ANALYZE tenants, accounts, entries;
SET app.tenant = 0;
CREATE FUNCTION use_tenant(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM set_config($$app.tenant$$, id::text, true); RETURN id; END';
CREATE VIEW own_entries AS SELECT a.region, e.kind, e.amount FROM accounts a LEFT JOIN entries e ON e.account = a.id AND e.tenant = current_setting('app.tenant')::int;
SELECT t.id, s.total FROM tenants t, use_tenant(t.id) u, LATERAL (SELECT sum(amount) AS total FROM own_entries e WHERE e.region = t.region AND u > 0) s;
-- expected: SELECT 2 [('1', '1000'), ('2', '2000')]
