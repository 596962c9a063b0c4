-- Whether a statement fails does not depend on the rows that a policy or a security barrier hides.
CREATE ROLE north LOGIN PASSWORD 'north';
CREATE TABLE memberships (role_name text, tenant_id int);
INSERT INTO memberships VALUES ('north', 1), ('south', 2);
CREATE TABLE cards (id int PRIMARY KEY, tenant_id int, number text, note text);
INSERT INTO cards VALUES (1, 1, '1', '1'), (2, 2, '4111', NULL);
CREATE TABLE volatile_cards AS TABLE cards;
ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
ALTER TABLE volatile_cards ENABLE ROW LEVEL SECURITY;
CREATE POLICY by_tenant ON cards USING (tenant_id IN (SELECT tenant_id FROM memberships WHERE role_name = current_user));
CREATE POLICY by_tenant ON volatile_cards USING (tenant_id = 1 + random() * 0);
CREATE VIEW joined_cards WITH (security_barrier) AS SELECT cards.* FROM cards JOIN memberships USING (tenant_id) WHERE role_name = current_user;
CREATE VIEW tenant_cards AS SELECT * FROM cards WHERE tenant_id IN (SELECT tenant_id FROM memberships WHERE role_name = current_user);
CREATE VIEW own_cards WITH (security_barrier) AS SELECT * FROM tenant_cards;
GRANT SELECT, UPDATE ON cards, volatile_cards, memberships, joined_cards, own_cards TO north;
@north north
CREATE DOMAIN pg_temp.small AS text CHECK (VALUE < '2');
CREATE TEMP TABLE probes (id int PRIMARY KEY, word text);
INSERT INTO probes VALUES (2, 'x');
SELECT id FROM cards WHERE (CASE WHEN id > 0 THEN number END)::small IS NULL;
SELECT id FROM joined_cards WHERE (CASE WHEN id > 0 THEN number END)::small IS NULL;
SELECT id FROM cards WHERE CASE WHEN number > '4' THEN current_user::int = 1 END;
SELECT id FROM cards WHERE number < '4' OR current_user::int = 1;
> 1
SELECT id FROM cards WHERE coalesce(note, current_user::int::text) = '';
-- One condition compares the hidden value, and the next one fails.
SELECT id FROM cards WHERE number > '4' AND tenant_id = current_user::int;
SELECT id FROM joined_cards WHERE number > '4' AND tenant_id = current_user::int;
SELECT id FROM own_cards WHERE number > '4' AND tenant_id = current_user::int;
UPDATE own_cards SET note = '' WHERE number > '4' AND tenant_id = current_user::int;
= UPDATE 0
UPDATE own_cards SET note = '' WHERE number::small IS NULL;
= UPDATE 0
SELECT c.id FROM probes p LEFT JOIN cards c USING (id) WHERE c.number > '4' AND coalesce(c.note, 'x')::int = 1;
SELECT c.id FROM volatile_cards c JOIN probes p ON p.id = c.tenant_id WHERE c.id = 2 AND p.word::int = c.id;
-- A policy of the client's own table does not precede that of the table which it reads.
ALTER TABLE probes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY probe ON probes USING (EXISTS (SELECT FROM cards WHERE number > '4' AND tenant_id = current_user::int));
SELECT id FROM probes;
-- Nor does it run on the scan of a joined table, even if it has no column after constant folding.
CREATE FUNCTION pg_temp.raise_error() RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'called'; END $$;
TRUNCATE probes;
ALTER POLICY probe ON probes USING (CASE WHEN true THEN pg_temp.raise_error() ELSE id > 0 END);
SELECT c.id FROM cards c, probes p WHERE p.id = c.tenant_id AND c.id = 2 AND c.number > '4';
SELECT c.id FROM volatile_cards c, probes p WHERE p.id = c.tenant_id AND c.id = 2 AND c.number > '4';
SELECT c.id FROM own_cards c, probes p WHERE p.id = c.tenant_id AND c.id = 2 AND c.number > '4';
ALTER TABLE probes DISABLE ROW LEVEL SECURITY;
CREATE TEMP VIEW probe_view WITH (security_barrier) AS SELECT * FROM probes WHERE pg_temp.raise_error();
DELETE FROM probe_view p USING cards c WHERE p.id = c.tenant_id AND c.id = 2 AND c.number > '4';
= DELETE 0
