@main
CREATE TABLE users (id int PRIMARY KEY, email varchar(50), tenant int, profile jsonb);
INSERT INTO users VALUES (1, 'Ann@x', 1, '{"ref": "a"}'), (2, 'ann@X', 1, '{"ref": "b"}'), (3, NULL, 1, '{}');
CREATE UNIQUE INDEX ON users (tenant, lower(email));
> ERROR 23505
UPDATE users SET email = 'Bob@x' WHERE id = 2;
CREATE UNIQUE INDEX ON users (tenant, lower(email) text_pattern_ops);
CREATE UNIQUE INDEX CONCURRENTLY ON users ((profile ->> 'ref') DESC) WHERE tenant > 0;
CREATE INDEX ON users ((tenant), (id % 2), (id + tenant));
SELECT indexrelid::regclass, indkey, indexprs IS NULL FROM pg_index WHERE indrelid = 'users'::regclass ORDER BY indexrelid;
> users_pkey|1|t
> users_tenant_lower_idx|3 0|f
> users_expr_idx|0|f
> users_tenant_expr_expr1_idx|3 0 0|f
SELECT attname, atttypid::regtype FROM pg_attribute WHERE attrelid = 'users_tenant_lower_idx'::regclass ORDER BY attnum;
> tenant|integer
> lower|text
SELECT pg_get_indexdef('users_tenant_expr_expr1_idx'::regclass, 0, true);
> CREATE INDEX users_tenant_expr_expr1_idx ON users USING btree (tenant, (id % 2), (id + tenant))
CREATE INDEX ON users ((id + random()));
> ERROR 42P17
CREATE INDEX ON users ((profile::json));
> ERROR 42704
CREATE INDEX ON users ((sum(id)));
> ERROR 42803
CREATE INDEX ON users (((SELECT 1)));
> ERROR 0A000
CREATE INDEX ON users ((missing + 1));
> ERROR 42703
ALTER TABLE users ADD UNIQUE USING INDEX users_tenant_lower_idx;
> ERROR 42809
CREATE TABLE child (tenant int REFERENCES users (tenant));
> ERROR 42830
INSERT INTO users VALUES (4, 'ANN@x', 1);
> ERROR 23505
INSERT INTO users VALUES (4, 'ANN@x', 2), (5, NULL, 1);
UPDATE users SET email = 'BOB@X' WHERE id = 1;
> ERROR 23505
UPDATE users SET email = 'ANN@X' WHERE id = 1;
INSERT INTO users VALUES (6, 'bob@x', 1) ON CONFLICT (lower(email), tenant) DO UPDATE SET email = excluded.email RETURNING id, email;
> 2|bob@x
INSERT INTO users VALUES (6, 'c', 1, '{"ref": "a"}') ON CONFLICT ((profile ->> 'ref')) WHERE tenant > 0 DO NOTHING RETURNING id;
INSERT INTO users VALUES (6, 'bob@x', 1) ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO users VALUES (6, 'bob@x', 1) ON CONFLICT (upper(email), tenant) DO NOTHING;
> ERROR 42P10
INSERT INTO users VALUES (6, 'bob@x', 1) ON CONFLICT (tenant) DO NOTHING;
> ERROR 42P10
SELECT id FROM users WHERE tenant = 1 AND lower(email) = 'ann@x';
> 1
SELECT id FROM users WHERE tenant = 1 AND lower(email) LIKE 'b%';
> 2
SELECT id FROM users WHERE tenant = 1 AND lower(email) IS NULL ORDER BY id;
> 3
> 5
SELECT lower(email) FROM users WHERE tenant = 1 ORDER BY lower(email) DESC LIMIT 3;
> NULL
> NULL
> bob@x
SELECT id FROM users WHERE tenant > 0 AND profile ->> 'ref' >= 'b';
> 2
SELECT id FROM users WHERE tenant = 1 AND id % 2 = 1 AND id + tenant > 2 ORDER BY id;
> 3
> 5
ALTER TABLE users RENAME email TO address;
ALTER TABLE users ALTER tenant TYPE numeric;
UPDATE users SET id = id + 10, address = address || '.org';
DELETE FROM users WHERE tenant = 1 AND lower(address) = 'bob@x.org' RETURNING id;
> 12
SELECT id FROM users WHERE tenant = 1 AND id % 2 = 1 AND id + tenant = 12.0;
> 11
ALTER TABLE users ALTER profile TYPE int USING 1;
> ERROR 42883
CREATE TABLE copied (extra int, LIKE users INCLUDING INDEXES);
INSERT INTO copied (id, address, tenant) VALUES (1, 'a', 1), (2, 'A', 1);
> ERROR 23505
ALTER TABLE users DROP address;
SELECT indexname FROM pg_indexes WHERE tablename = 'users' ORDER BY 1;
> users_expr_idx
> users_pkey
> users_tenant_expr_expr1_idx
CREATE INDEX ON users ((1 / (id - 11)));
> ERROR 22012

CREATE TABLE limits (account int, currency text, amount int, UNIQUE NULLS NOT DISTINCT (account, currency));
INSERT INTO limits VALUES (1, NULL, 1), (NULL, NULL, 2), (1, 'EUR', 3);
INSERT INTO limits VALUES (1, NULL, 4);
> ERROR 23505
INSERT INTO limits VALUES (NULL, NULL, 5) ON CONFLICT (account, currency) DO UPDATE SET amount = limits.amount + excluded.amount RETURNING amount;
> 7
UPDATE limits SET currency = NULL WHERE amount = 3;
> ERROR 23505
SELECT amount FROM limits WHERE account = 1 AND currency IS NULL;
> 1
DELETE FROM limits WHERE account IS NULL AND currency IS NULL RETURNING amount;
> 7
INSERT INTO limits VALUES (NULL, NULL, NULL), (2, NULL, NULL);
CREATE UNIQUE INDEX ON limits (amount) NULLS NOT DISTINCT;
> ERROR 23505
SELECT pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conrelid = 'limits'::regclass;
> UNIQUE NULLS NOT DISTINCT (account, currency)|CREATE UNIQUE INDEX limits_account_currency_key ON public.limits USING btree (account, currency) NULLS NOT DISTINCT
