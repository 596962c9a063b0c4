-- One object of every kind that TallyDB supports.
ALTER SCHEMA public OWNER TO ledger_owner;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION "uuid-ossp";
CREATE SCHEMA ledger AUTHORIZATION ledger_owner;
CREATE TYPE ledger.state AS ENUM ('pending', 'posted', 'won''t post');
ALTER TYPE ledger.state ADD VALUE 'held' BEFORE 'posted';
CREATE DOMAIN ledger.currency AS varchar(3) NOT NULL DEFAULT 'EUR' CHECK (VALUE ~ '^[A-Z]{3}$');
CREATE TYPE ledger.money AS (amount numeric(18, 2), currency text);
CREATE SEQUENCE ledger.batch_numbers AS integer INCREMENT 5 MINVALUE 10 CYCLE;
CREATE FUNCTION ledger.is_valid_name(name text, maximum_length integer DEFAULT 40) RETURNS boolean
    LANGUAGE sql IMMUTABLE STRICT AS 'SELECT length(name) <= maximum_length';

CREATE TABLE ledger.accounts (
    id bigserial PRIMARY KEY, obsolete integer, name varchar(40) CHECK (ledger.is_valid_name(name)),
    currency ledger.currency, kind varchar(10) DEFAULT 'asset' CHECK (kind IN ('asset', 'liability')),
    credits numeric(18, 2) NOT NULL DEFAULT 0, debits numeric(18, 2) NOT NULL DEFAULT 0,
    balance numeric GENERATED ALWAYS AS (credits - debits) STORED, tags text[] DEFAULT '{}',
    code text COLLATE "C", metadata jsonb DEFAULT '{}', created timestamptz(3) DEFAULT now(),
    UNIQUE NULLS NOT DISTINCT (name, currency)) WITH (fillfactor = 70);
ALTER TABLE ledger.accounts DROP COLUMN obsolete;
CREATE TABLE "Ledger Entries" (
    id integer GENERATED ALWAYS AS IDENTITY (START 100), "order" uuid DEFAULT uuid_generate_v4(),
    account bigint REFERENCES ledger.accounts ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    value ledger.money, state ledger.state DEFAULT 'pending', history ledger.state[], signature bytea,
    rate float8, duration interval day to second(2), PRIMARY KEY ("order", id));
ALTER TABLE "Ledger Entries" ADD CHECK (rate BETWEEN 0 AND 1) NOT VALID;
CREATE UNLOGGED TABLE notes (body text);
CREATE INDEX ON "Ledger Entries" (account DESC, rate NULLS FIRST) INCLUDE (id) WHERE state = 'pending';
CREATE UNIQUE INDEX ON ledger.accounts (lower(name), (metadata ->> 'reference'));
CREATE VIEW ledger.totals AS
    SELECT a.currency, sum((e.value).amount) AS total, count(*) FILTER (WHERE e.state <> 'posted') AS open_count
    FROM ledger.accounts a LEFT JOIN "Ledger Entries" e ON e.account = a.id GROUP BY a.currency;
CREATE VIEW grouped_names AS SELECT name FROM ledger.accounts GROUP BY id;
CREATE VIEW large_totals AS SELECT * FROM ledger.totals WHERE total > 1;

CREATE TABLE postings (
    id bigserial, day date, account bigint REFERENCES ledger.accounts, amount bigint CHECK (amount <> 0),
    PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE INDEX ON postings (account, day);
CREATE TABLE postings_old PARTITION OF postings FOR VALUES FROM (MINVALUE) TO ('2024-01-01');
CREATE TABLE ledger.postings_other PARTITION OF postings DEFAULT;

CREATE TABLE jobs (queue text, account bigint) PARTITION BY LIST (queue);
CREATE TABLE payout_jobs PARTITION OF jobs FOR VALUES IN ('payout', NULL);
ALTER TABLE payout_jobs ADD FOREIGN KEY (account) REFERENCES ledger.accounts;
CREATE TABLE requests (id int) PARTITION BY HASH (id);
CREATE TABLE requests_0 PARTITION OF requests FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE requests_1 PARTITION OF requests FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE EXTENSION btree_gin;
CREATE EXTENSION pg_trgm;
CREATE INDEX ON ledger.accounts USING gin (metadata jsonb_path_ops, tags, kind, name gin_trgm_ops);
CREATE INDEX ON ledger.accounts USING brin (created) WITH (pages_per_range = 16);
CREATE INDEX ON ledger.accounts USING hash (name) WHERE ledger.is_valid_name(name);
CREATE INDEX ON notes (body text_pattern_ops);
ALTER TABLE notes ADD CHECK (body <> '') NO INHERIT, REPLICA IDENTITY FULL, ALTER body SET STATISTICS 10;
CREATE FUNCTION ledger.list_accounts(VARIADIC ids bigint[]) RETURNS SETOF ledger.accounts
    LANGUAGE sql STABLE SECURITY DEFINER SET search_path = ledger, pg_temp
    AS 'SELECT * FROM accounts WHERE id = ANY (ids)';
CREATE FUNCTION add_note() RETURNS trigger LANGUAGE plpgsql
    AS $$BEGIN INSERT INTO public.notes VALUES (TG_ARGV[0]); RETURN NEW; END$$;
CREATE PROCEDURE clear_notes(INOUT note_count integer) LANGUAGE plpgsql AS $$BEGIN DELETE FROM notes; END$$;
CREATE TRIGGER note_change BEFORE UPDATE OF credits ON ledger.accounts FOR EACH ROW
    WHEN (OLD.credits <> NEW.credits) EXECUTE FUNCTION add_note('changed');
CREATE CONSTRAINT TRIGGER note_entry AFTER INSERT ON "Ledger Entries" DEFERRABLE FOR EACH ROW
    EXECUTE FUNCTION add_note('entry');

COMMENT ON SCHEMA ledger IS 'schema';
COMMENT ON TABLE ledger.accounts IS 'table';
COMMENT ON COLUMN ledger.accounts.name IS 'column';
COMMENT ON CONSTRAINT accounts_pkey ON ledger.accounts IS 'constraint';
COMMENT ON TYPE ledger.money IS 'type';
COMMENT ON FUNCTION add_note() IS 'function';
COMMENT ON TRIGGER note_change ON ledger.accounts IS 'trigger';
ALTER TABLE ledger.accounts OWNER TO ledger_owner;
GRANT USAGE ON SCHEMA ledger TO ledger_reader;
GRANT SELECT ON ledger.accounts, ledger.totals, ledger.batch_numbers TO ledger_reader;
REVOKE ALL ON FUNCTION ledger.list_accounts FROM PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE ledger_owner IN SCHEMA ledger GRANT SELECT ON TABLES TO ledger_reader;

CREATE TABLE tenant_steps (id integer PRIMARY KEY, tenant text, position integer UNIQUE DEFERRABLE INITIALLY DEFERRED, metadata jsonb);
ALTER TABLE tenant_steps ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE AGGREGATE merge_objects(jsonb) (sfunc = jsonb_concat, stype = jsonb, initcond = '{}');
CREATE FUNCTION keep_first(anyelement, anyelement) RETURNS anyelement LANGUAGE sql STRICT AS 'SELECT $1';
CREATE AGGREGATE first(anyelement) (sfunc = keep_first, stype = anyelement);
CREATE MATERIALIZED VIEW tenant_metadata AS SELECT tenant, merge_objects(metadata) FROM tenant_steps GROUP BY tenant;
CREATE UNIQUE INDEX ON tenant_metadata (tenant);
CREATE MATERIALIZED VIEW unpopulated_steps AS SELECT id FROM tenant_steps WITH NO DATA;
CREATE POLICY by_tenant ON tenant_steps USING (tenant = current_user);
CREATE POLICY known_tenant ON tenant_steps AS RESTRICTIVE FOR INSERT WITH CHECK (tenant IN (SELECT m.tenant FROM tenant_metadata m));
COMMENT ON POLICY by_tenant ON tenant_steps IS 'Each role is a tenant.';
CREATE VIEW first_steps WITH (security_barrier = true) AS SELECT id, position FROM tenant_steps WHERE position = 1 WITH LOCAL CHECK OPTION;
CREATE FUNCTION ignore_command() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
CREATE EVENT TRIGGER on_drop ON ddl_command_start WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION ignore_command();
ALTER EVENT TRIGGER on_drop DISABLE;
GRANT SELECT (id, tenant), UPDATE (tenant) ON tenant_steps TO ledger_reader;
CREATE FUNCTION ignore_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER updated AFTER UPDATE ON tenant_steps REFERENCING OLD TABLE old_rows NEW TABLE new_rows EXECUTE FUNCTION ignore_rows();
CREATE VIEW step_counts AS SELECT tenant, grouping(tenant) AS is_total, count(*) FROM tenant_steps GROUP BY ROLLUP (tenant);

INSERT INTO ledger.accounts (name, credits, tags) VALUES ('cash', 10, '{a,"b c"}'), (E'tab\there', 0, NULL);
INSERT INTO "Ledger Entries" (account, value, history, signature, rate, duration)
    VALUES (1, '(2.5,EUR)', '{held,"won''t post"}', digest('a', 'md5'), 0.1, '1 day 2.5 seconds');
SELECT nextval('ledger.batch_numbers');
INSERT INTO postings (day, account, amount) VALUES ('2023-01-01', 1, 1), ('2025-01-01', 2, -1);
INSERT INTO requests SELECT generate_series(1, 20);
INSERT INTO tenant_steps VALUES (1, 'a', 1, '{"x": 1}'), (2, 'b', 2, '{"y": 2}');
