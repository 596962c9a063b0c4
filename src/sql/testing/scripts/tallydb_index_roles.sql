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
-- Another parent and a copy keep the role.
CREATE TABLE old_events (id int, role_name text) PARTITION BY RANGE (id);
ALTER TABLE old_events ATTACH PARTITION events_1 DEFAULT;
INSERT INTO old_events VALUES (3, 'application');
= INSERT 0 1
ALTER TABLE old_events DETACH PARTITION events_1;
CREATE TABLE copied_events (LIKE events INCLUDING INDEXES);
INSERT INTO copied_events VALUES (4, 'application');
= INSERT 0 1
-- A new index runs as the owner.
CREATE FUNCTION count_cards(int) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT count(*) FROM public.cards';
CREATE INDEX card_counts ON events_1 (count_cards(id));
DROP INDEX card_counts;
-- Between unrelated roles, only the privileges of PUBLIC remain.
CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (10) TO (20);
ALTER TABLE events_2 OWNER TO archivist;
INSERT INTO events VALUES (10, 'any');
= INSERT 0 1
INSERT INTO events VALUES (11, 'cards');
> ERROR 42501
INSERT INTO events VALUES (11, 'application');
> ERROR P0004
ALTER TABLE events DETACH PARTITION events_2;
REINDEX TABLE events_2;
INSERT INTO events_2 VALUES (11, 'cards');
> ERROR 42501
-- So they do after the role is dropped.
DROP TABLE events;
ALTER FUNCTION check_role OWNER TO archivist;
REVOKE CREATE ON SCHEMA public FROM application;
DROP ROLE application;
INSERT INTO events_1 VALUES (5, 'any');
= INSERT 0 1
INSERT INTO events_1 VALUES (6, 'cards');
> ERROR 42501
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
