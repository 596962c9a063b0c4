-- A hash table whose filter has a STABLE routine stays at a change of another setting, but not of one that it has read.
CREATE TABLE accounts AS SELECT generate_series(1, 9) AS id;
CREATE TABLE entries (id int PRIMARY KEY, account int);
INSERT INTO entries SELECT g, g % 9 + 1 FROM generate_series(1, 90) g;
CREATE INDEX ON entries (account);
CREATE TABLE holds AS SELECT g AS entry_id, g AS amount FROM generate_series(1, 90) g;
CREATE FUNCTION set_limit(id int, name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.audited', id::text, true); PERFORM set_config(name, (id / 3 * 30)::text, true); RETURN id; END $$;
CREATE FUNCTION get_limit(name text) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting(name); END $$;
SET app.maximum = 0;
SELECT string_agg(c::text, ' ') FROM (SELECT set_limit(a.id, 'app.maximum'), (SELECT count(h.amount) FROM entries e LEFT JOIN holds h ON h.entry_id = e.id AND h.amount <= get_limit('App.Maximum') WHERE e.account = a.id) c FROM accounts a) s;
-- expected: SELECT 1 [('0 0 4 4 3 7 7 6 10',)]
SELECT string_agg(c::text, ' ') FROM (SELECT set_limit(a.id, 'lock_timeout'), (SELECT count(h.amount) FROM entries e LEFT JOIN holds h ON h.entry_id = e.id AND h.amount <= rtrim(current_setting('lock_timeout' || left(h.amount::text, 0)), 'ms')::int WHERE e.account = a.id) c FROM accounts a) s;
-- expected: SELECT 1 [('0 0 4 4 3 7 7 6 10',)]
