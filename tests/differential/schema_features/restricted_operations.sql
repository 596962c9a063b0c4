-- The functions of an owner leave nothing in the session of the role that maintains the relation.
CREATE ROLE feature_owner;
GRANT ALL ON SCHEMA feature TO feature_owner;
SET ROLE feature_owner;
CREATE TABLE commands AS SELECT 'SELECT 1' AS command;
CREATE TABLE events (id integer);
CREATE FUNCTION ignore_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER deferred_event AFTER INSERT ON events INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION ignore_event();
CREATE FUNCTION run_command() RETURNS integer LANGUAGE plpgsql AS
    $$ BEGIN EXECUTE (SELECT command FROM feature.commands); RETURN 0; END $$;
CREATE FUNCTION compute_key(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS
    $$ BEGIN RETURN $1 + feature.run_command(); END $$;
CREATE TABLE items AS SELECT 1 AS id;
CREATE INDEX by_key ON items (compute_key(id));
CREATE MATERIALIZED VIEW keys AS SELECT compute_key(id) FROM items;
RESET ROLE;

UPDATE commands SET command = 'SET search_path = public';
REINDEX TABLE items;
SHOW search_path;
CREATE INDEX ON items (compute_key(id));
SHOW search_path;
CREATE INDEX CONCURRENTLY ON items (compute_key(id));
SHOW search_path;
REFRESH MATERIALIZED VIEW keys;
SHOW search_path;

UPDATE commands SET command = 'DEALLOCATE ALL';
!REINDEX INDEX by_key;
!REFRESH MATERIALIZED VIEW keys;
UPDATE commands SET command = 'DECLARE held CURSOR WITH HOLD FOR SELECT 1';
!REINDEX INDEX by_key;
!REFRESH MATERIALIZED VIEW keys;
UPDATE commands SET command = 'INSERT INTO feature.events VALUES (1)';
!REINDEX INDEX by_key;
!REFRESH MATERIALIZED VIEW keys;
!CREATE INDEX CONCURRENTLY ON items (compute_key(id));
TABLE events;
