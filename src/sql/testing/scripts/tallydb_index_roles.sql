-- The functions of an index have no privilege that a role which can define them lacks.
CREATE ROLE application;
CREATE ROLE archivist;
CREATE TABLE cards (number text);
GRANT SELECT ON cards TO archivist;
GRANT CREATE ON SCHEMA public TO application, archivist;
SET ROLE application;
CREATE TABLE events (id int, role_name text) PARTITION BY RANGE (id);
CREATE FUNCTION check_role(role_name text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN IF role_name = 'cards' THEN PERFORM FROM public.cards; ELSIF role_name <> 'any' THEN ASSERT current_user = role_name; END IF; RETURN role_name; END $$;
CREATE INDEX ON events (check_role(role_name));
RESET ROLE;
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10);
ALTER TABLE events DETACH PARTITION events_1;
INSERT INTO events_1 VALUES (1, 'application');
= INSERT 0 1
REINDEX TABLE events_1;
ALTER TABLE events_1 ALTER id TYPE bigint;
ALTER TABLE events_1 ALTER role_name TYPE varchar;
ALTER TABLE events_1 ALTER id TYPE int, ALTER role_name TYPE text;
INSERT INTO events_1 VALUES (2, 'cards');
> ERROR 42501
-- A table that gets such an index from another one cannot have more privileges than that one's owner.
CREATE TABLE old_events (id int, role_name text) PARTITION BY RANGE (id);
ALTER TABLE old_events ATTACH PARTITION events_1 DEFAULT;
INSERT INTO old_events VALUES (3, 'application');
= INSERT 0 1
CREATE TABLE copied_events (LIKE events INCLUDING INDEXES);
> ERROR 55000
SET ROLE application;
CREATE TABLE copied_events (LIKE events INCLUDING INDEXES);
INSERT INTO copied_events VALUES (4, 'application');
= INSERT 0 1
RESET ROLE;
CREATE TABLE events_2 (LIKE events INCLUDING ALL EXCLUDING INDEXES);
ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (10) TO (20);
> ERROR 55000
ALTER TABLE events_2 OWNER TO application;
ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (10) TO (20);
INSERT INTO events VALUES (10, 'any');
ALTER TABLE events_2 OWNER TO archivist;
> ERROR 55000
ALTER TABLE events OWNER TO archivist;
-- Only the new owner may read cards. The function ran as that role if its assertion has passed.
INSERT INTO events VALUES (13, 'cards');
= INSERT 0 1
INSERT INTO events VALUES (13, 'archivist');
> ERROR 55000
DELETE FROM events WHERE id = 13;
ALTER TABLE events OWNER TO application;
INSERT INTO events VALUES (13, 'application');
= INSERT 0 1
DELETE FROM events WHERE id = 13;
-- No function runs and no partition leaves while the owners differ within a transaction.
BEGIN;
ALTER TABLE events_2 OWNER TO archivist;
ALTER TABLE events DETACH PARTITION events_2;
> ERROR 55000
ROLLBACK;
BEGIN;
ALTER TABLE events_2 OWNER TO archivist;
REINDEX TABLE events_2;
> ERROR 55000
ROLLBACK;
BEGIN;
ALTER TABLE events_2 OWNER TO archivist;
ALTER TABLE events OWNER TO archivist;
COMMIT;
INSERT INTO events VALUES (11, 'archivist');
> ERROR 55000
INSERT INTO events VALUES (11, 'cards');
= INSERT 0 1
-- A revoked membership stops the writes until both tables have one owner.
GRANT archivist TO application;
ALTER TABLE events OWNER TO application;
INSERT INTO events VALUES (12, 'cards');
= INSERT 0 1
DELETE FROM events WHERE role_name <> 'any';
REVOKE archivist FROM application;
INSERT INTO events VALUES (12, 'cards');
> ERROR 55000
SELECT id FROM events WHERE check_role(role_name) = 'any';
> 10
ALTER TABLE events DETACH PARTITION events_2;
> ERROR 55000
SET ROLE archivist;
CREATE TABLE copied_partition (LIKE events_2 INCLUDING INDEXES);
> ERROR 55000
RESET ROLE;
ALTER TABLE events_2 OWNER TO application;
INSERT INTO events VALUES (12, 'application');
= INSERT 0 1
-- Other indexes allow any owners.
SET ROLE application;
CREATE TYPE address AS (city text);
CREATE TABLE notes (id int PRIMARY KEY, body text, sender address) PARTITION BY RANGE (id);
CREATE INDEX ON notes (lower(body));
RESET ROLE;
CREATE TABLE notes_1 PARTITION OF notes DEFAULT;
SELECT tableowner = current_user FROM pg_tables WHERE tablename = 'notes_1';
> t
ALTER TABLE notes_1 OWNER TO archivist;
INSERT INTO notes VALUES (1, 'A');
CREATE TABLE copied_notes (LIKE notes INCLUDING ALL);
ALTER TABLE notes DETACH PARTITION notes_1;
CREATE TABLE letters (id int, sender address, sender_name text, "sentAt" date);
ALTER TABLE letters OWNER TO application;
CREATE INDEX ON letters (lower(sender_name)) WHERE "sentAt" IS NULL;
CREATE TABLE copied_letters (LIKE letters INCLUDING ALL);
CREATE INDEX letter_senders ON letters (id) WHERE sender IS NULL;
CREATE TABLE other_letters (LIKE letters INCLUDING ALL);
> ERROR 55000
-- A rebuild in the transaction of OWNER TO skips no check, even if no row reaches a callee.
CREATE TABLE rates AS SELECT 1 AS rate, 2 AS public_rate;
CREATE FUNCTION add_rate(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT rate FROM public.rates); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
CREATE TABLE loans (id int, amount int, note text);
CREATE UNIQUE INDEX ON loans (add_rate(id));
ALTER TABLE loans OWNER TO archivist;
> ERROR 55000
BEGIN;
ALTER TABLE loans OWNER TO archivist;
TRUNCATE loans;
> ERROR 55000
ROLLBACK;
INSERT INTO loans VALUES (1, 1, 'a'), (2, 2, 'b');
GRANT SELECT (public_rate) ON rates TO archivist;
BEGIN;
ALTER TABLE loans OWNER TO archivist;
REINDEX TABLE loans;
> ERROR 55000
ROLLBACK;
ALTER TABLE loans OWNER TO archivist, ALTER amount TYPE text;
> ERROR 55000
BEGIN;
REINDEX TABLE loans;
ALTER TABLE loans OWNER TO archivist;
COMMIT;
> ERROR 55000
GRANT SELECT ON rates TO archivist, application;
BEGIN;
ALTER TABLE loans OWNER TO archivist, DROP note, ALTER amount TYPE text, ADD token float8 DEFAULT random();
ALTER TABLE loans OWNER TO application;
INSERT INTO loans VALUES (3, '3');
REINDEX TABLE loans;
ALTER TABLE loans OWNER TO archivist, ALTER id TYPE smallint;
COMMIT;
INSERT INTO loans VALUES (2);
> ERROR 23505
-- A new owner must compute the stored keys, despite an EXCEPTION clause or a policy.
CREATE TABLE fees AS SELECT 1 AS fee;
CREATE FUNCTION add_caught_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM public.fees); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
CREATE TABLE charges AS SELECT 1 AS id;
CREATE UNIQUE INDEX charge_totals ON charges (add_caught_fee(id));
ALTER TABLE charges OWNER TO archivist;
> ERROR 55000
GRANT SELECT (fee) ON fees TO archivist, application;
BEGIN;
INSERT INTO charges VALUES (2);
ALTER TABLE charges OWNER TO archivist;
COMMIT;
INSERT INTO charges VALUES (2);
> ERROR 23505
DROP INDEX charge_totals;
ALTER TABLE fees ENABLE ROW LEVEL SECURITY;
CREATE POLICY archived_fees ON fees TO archivist USING (true);
CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + (SELECT fee FROM public.fees)';
CREATE UNIQUE INDEX ON charges (add_fee(id));
ALTER TABLE charges OWNER TO application;
> ERROR 55000
ALTER POLICY archived_fees ON fees TO archivist, application;
ALTER TABLE charges OWNER TO application;
INSERT INTO charges VALUES (2);
> ERROR 23505
-- A callee that the index's role cannot see is not replaced by a later one of the path.
CREATE ROLE tenant;
CREATE SCHEMA pricing;
GRANT USAGE ON SCHEMA pricing TO tenant;
GRANT CREATE ON SCHEMA public TO tenant;
CREATE FUNCTION pricing.get_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION public.get_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 100';
SET search_path = pricing, public;
SET ROLE tenant;
CREATE TABLE public.payments (id int) PARTITION BY RANGE (id);
CREATE FUNCTION public.get_total(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_fee($1); END';
CREATE INDEX ON payments (get_total(id));
RESET ROLE;
CREATE TABLE public.payments_1 PARTITION OF payments DEFAULT;
REVOKE USAGE ON SCHEMA pricing FROM tenant;
INSERT INTO payments VALUES (1);
SELECT id FROM payments_1 WHERE get_total(id) = 2;
> 1
-- A function can catch the loss of a privilege that only the index's role has lost.
RESET search_path;
CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
SET ROLE tenant;
CREATE TABLE refunds (id int) PARTITION BY RANGE (id);
CREATE FUNCTION get_refund(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + get_rate(); EXCEPTION WHEN insufficient_privilege THEN RETURN 0; END';
CREATE UNIQUE INDEX ON refunds (id, get_refund(id));
RESET ROLE;
CREATE TABLE refunds_1 PARTITION OF refunds DEFAULT;
INSERT INTO refunds VALUES (1);
REVOKE EXECUTE ON FUNCTION get_rate FROM PUBLIC;
INSERT INTO refunds VALUES (1);
> ERROR 23505
-- A new owner needs the old one's access to whatever later rows can reach.
CREATE ROLE lender;
CREATE ROLE collector;
CREATE SCHEMA lending AUTHORIZATION lender;
GRANT ALL ON SCHEMA lending TO collector;
SET search_path = lending;
SET ROLE lender;
CREATE TABLE tariffs AS SELECT 1 AS fee, 2 AS public_fee;
CREATE FUNCTION get_secret(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
REVOKE EXECUTE ON FUNCTION get_secret FROM PUBLIC;
CREATE VIEW secrets AS SELECT get_secret(1) AS fee;
CREATE VIEW invoker_tariffs WITH (security_invoker = true) AS SELECT fee FROM tariffs;
GRANT SELECT ON secrets, invoker_tariffs TO collector;
GRANT SELECT (public_fee) ON tariffs TO collector;
CREATE FUNCTION read_column(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM tariffs); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
CREATE FUNCTION read_view(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM secrets); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
CREATE FUNCTION read_invoker_view(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM invoker_tariffs); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
CREATE TABLE column_debts (id int);
CREATE TABLE view_debts (id int);
CREATE TABLE invoker_debts (id int);
CREATE INDEX ON column_debts (read_column(id));
CREATE INDEX ON view_debts (read_view(id));
CREATE INDEX ON invoker_debts (read_invoker_view(id));
RESET ROLE;
ALTER TABLE column_debts OWNER TO collector;
> ERROR 55000
ALTER TABLE view_debts OWNER TO collector;
> ERROR 55000
ALTER TABLE invoker_debts OWNER TO collector;
> ERROR 55000
GRANT SELECT ON tariffs TO collector;
GRANT EXECUTE ON FUNCTION get_secret TO collector;
ALTER TABLE column_debts OWNER TO collector;
ALTER TABLE view_debts OWNER TO collector;
ALTER TABLE invoker_debts OWNER TO collector;
DROP TABLE column_debts, view_debts, invoker_debts;
DROP FUNCTION read_column, read_view, read_invoker_view;
-- The same holds for policies, also without an EXCEPTION clause.
SET ROLE lender;
ALTER TABLE tariffs ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_tariffs ON tariffs TO lender USING (true);
CREATE FUNCTION add_tariff(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + (SELECT fee FROM tariffs)';
CREATE TABLE policy_debts (id int);
CREATE INDEX ON policy_debts (add_tariff(id));
RESET ROLE;
ALTER TABLE policy_debts OWNER TO collector;
> ERROR 55000
ALTER POLICY own_tariffs ON tariffs TO PUBLIC USING (current_user = 'lender');
ALTER TABLE policy_debts OWNER TO collector;
INSERT INTO policy_debts VALUES (1);
> ERROR 55000
ALTER TABLE policy_debts OWNER TO lender;
INSERT INTO policy_debts VALUES (1);
ALTER TABLE policy_debts OWNER TO collector;
> ERROR 55000
ALTER POLICY own_tariffs ON tariffs USING (fee > 0);
ALTER TABLE policy_debts OWNER TO collector;
DROP TABLE policy_debts;
-- Dynamic SQL needs the privileges only if a function can catch the error.
REVOKE EXECUTE ON FUNCTION get_secret FROM collector;
SET ROLE lender;
CREATE FUNCTION call_by_name(int, text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE result int; BEGIN EXECUTE format(''SELECT %I($1)'', $2) INTO result USING $1; RETURN result; END';
CREATE TABLE dynamic_debts (id int, callee text);
CREATE INDEX ON dynamic_debts (call_by_name(id, callee));
RESET ROLE;
ALTER TABLE dynamic_debts OWNER TO collector;
ALTER TABLE dynamic_debts OWNER TO lender;
SET ROLE lender;
CREATE FUNCTION try_secret(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_secret($1); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
RESET ROLE;
ALTER TABLE dynamic_debts OWNER TO collector;
> ERROR 55000
GRANT EXECUTE ON FUNCTION get_secret TO collector;
ALTER TABLE dynamic_debts OWNER TO collector;
INSERT INTO dynamic_debts VALUES (1, 'try_secret');
SELECT id FROM dynamic_debts WHERE call_by_name(id, callee) = 1;
> 1
-- A policy that names another role, or reads the role as a definer, selects equal rows.
SET ROLE lender;
CREATE FUNCTION get_definer() RETURNS name STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user';
CREATE FUNCTION get_invoker() RETURNS name STABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_role; END';
CREATE VIEW invokers AS SELECT user AS name;
GRANT SELECT ON invokers TO collector;
CREATE TABLE policy_debts (id int);
CREATE INDEX ON policy_debts (add_tariff(id));
INSERT INTO policy_debts VALUES (1);
RESET ROLE;
ALTER POLICY own_tariffs ON tariffs USING (get_invoker() = 'lender');
ALTER TABLE policy_debts OWNER TO collector;
> ERROR 55000
ALTER POLICY own_tariffs ON tariffs USING ('lender' IN (TABLE invokers));
ALTER TABLE policy_debts OWNER TO collector;
> ERROR 55000
ALTER POLICY own_tariffs ON tariffs USING (has_table_privilege('tariffs', 'INSERT'));
ALTER TABLE policy_debts OWNER TO collector;
> ERROR 55000
ALTER POLICY own_tariffs ON tariffs USING (get_definer() <> 'current_user' AND pg_has_role('lender', 'lender', 'member') AND session_user <> '');
ALTER TABLE policy_debts OWNER TO collector;
INSERT INTO policy_debts VALUES (2);
= INSERT 0 1
-- After OWNER TO, no handler catches the refusal to read the role, and each rebuild keeps it.
SET ROLE lender;
CREATE FUNCTION evaluate(query text, OUT result text) IMMUTABLE LANGUAGE plpgsql AS 'BEGIN EXECUTE query INTO result; END';
CREATE FUNCTION tag_row(id int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN id > 0 THEN current_user END; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
CREATE TABLE tagged_debts (id int, note text) PARTITION BY RANGE (id);
CREATE TABLE tagged_debts_1 PARTITION OF tagged_debts FOR VALUES FROM (MINVALUE) TO (10);
CREATE INDEX ON tagged_debts (tag_row(id));
INSERT INTO tagged_debts VALUES (0);
RESET ROLE;
ALTER TABLE tagged_debts OWNER TO collector;
INSERT INTO tagged_debts VALUES (-1);
= INSERT 0 1
INSERT INTO tagged_debts VALUES (1);
> ERROR 55000
REINDEX TABLE tagged_debts_1;
REINDEX TABLE CONCURRENTLY tagged_debts_1;
TRUNCATE tagged_debts;
ALTER TABLE tagged_debts ALTER note TYPE int USING 1;
INSERT INTO tagged_debts VALUES (1);
> ERROR 55000
CREATE TABLE tagged_debts_2 PARTITION OF tagged_debts DEFAULT;
INSERT INTO tagged_debts VALUES (10);
> ERROR 55000
DROP INDEX tagged_debts_tag_row_idx;
CREATE INDEX ON tagged_debts (tag_row(id));
INSERT INTO tagged_debts VALUES (1), (10);
= INSERT 0 2
ALTER TABLE tagged_debts OWNER TO lender;
> ERROR 55000
-- An existing row lets OWNER TO fail, also without a comparison of all keys.
SET ROLE lender;
CREATE FUNCTION name_row(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT current_user || $1';
CREATE TABLE named_debts AS SELECT 1 AS id;
CREATE INDEX ON named_debts (name_row(id));
RESET ROLE;
ALTER TABLE named_debts OWNER TO collector;
> ERROR 55000
DELETE FROM named_debts;
BEGIN;
ALTER TABLE named_debts OWNER TO collector;
TRUNCATE named_debts;
COMMIT;
INSERT INTO named_debts VALUES (1);
> ERROR 55000
ALTER TABLE named_debts ALTER id TYPE smallint;
INSERT INTO named_debts VALUES (1);
> ERROR 55000
-- The rule covers every way to the role, also in a computed query.
SET ROLE lender;
CREATE TABLE queries (query text);
CREATE INDEX ON queries (evaluate(query));
RESET ROLE;
DROP FUNCTION tag_row CASCADE;
ALTER TABLE queries OWNER TO collector;
INSERT INTO queries VALUES ('SELECT 1'), ('SELECT get_definer()'), ('SELECT count(*) FROM pg_namespace');
= INSERT 0 3
INSERT INTO queries VALUES ('SELECT user');
> ERROR 55000
INSERT INTO queries VALUES ('TABLE invokers');
> ERROR 55000
INSERT INTO queries VALUES ('SELECT count(*) FROM information_schema.tables');
> ERROR 55000
INSERT INTO queries VALUES ('SELECT count(query) FROM pg_stat_activity');
> ERROR 55000
INSERT INTO queries VALUES ('SELECT row_security_active(''tariffs'')');
> ERROR 55000
-- A missing privilege without a handler can be granted later.
SET ROLE lender;
CREATE TABLE limits AS SELECT 1 AS amount;
CREATE FUNCTION add_limit(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + (SELECT amount FROM limits)';
CREATE TABLE limited_debts AS SELECT 1 AS id;
CREATE UNIQUE INDEX ON limited_debts (add_limit(id));
RESET ROLE;
ALTER TABLE limited_debts OWNER TO collector;
= ALTER TABLE
GRANT SELECT ON limits TO collector;
INSERT INTO limited_debts VALUES (1);
> ERROR 23505
-- Other policies count even while the new owner may not read their table.
REVOKE SELECT ON limits FROM collector;
DELETE FROM limited_debts;
> ERROR 42501
ALTER TABLE limited_debts OWNER TO lender;
DELETE FROM limited_debts;
ALTER TABLE limits ENABLE ROW LEVEL SECURITY;
ALTER TABLE limited_debts OWNER TO collector;
> ERROR 55000
