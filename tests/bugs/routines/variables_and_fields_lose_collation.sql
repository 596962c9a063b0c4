CREATE TABLE holders (name text COLLATE "C", plain_name text, folded_name text, aliases text[] COLLATE "C");
CREATE FUNCTION fold_name() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.folded_name := lower(NEW.name) || lower(NEW.plain_name); RETURN NEW; END';
CREATE TRIGGER fold_name BEFORE INSERT ON holders FOR EACH ROW EXECUTE FUNCTION fold_name();
INSERT INTO holders VALUES ('ÉA', 'ÉA', NULL, '{ÉA}');
SELECT folded_name FROM holders;
-- expected: SELECT 1 [('Éaéa',)]
SELECT lower((holders).name), lower((holders).plain_name), lower((holders).aliases[1]) FROM holders;
-- expected: SELECT 1 [('Éa', 'éa', 'Éa')]
SELECT lower((derived).name), lower((derived).plain_name) FROM (SELECT name, plain_name FROM holders) derived;
-- expected: SELECT 1 [('Éa', 'éa')]
SELECT lower(name), lower(plain_name) FROM unnest(ARRAY(SELECT holders FROM holders));
-- expected: SELECT 1 [('Éa', 'éa')]
CREATE FUNCTION list_holders() RETURNS SETOF holders LANGUAGE sql AS 'TABLE holders';
SELECT lower(name), lower(plain_name) FROM list_holders();
-- expected: SELECT 1 [('Éa', 'éa')]
CREATE FUNCTION fold_text(value text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(value)';
SELECT fold_text(name), fold_text(plain_name), fold_text(plain_name COLLATE "C"), fold_text(name COLLATE "default") FROM holders;
-- expected: SELECT 1 [('Éa', 'éa', 'Éa', 'éa')]
SELECT fold_text(name), fold_text(name COLLATE "default") FROM holders GROUP BY 1, 2;
-- expected: SELECT 1 [('Éa', 'éa')]
SELECT folded FROM holders, fold_text(name) folded;
-- expected: SELECT 1 [('Éa',)]
CREATE FUNCTION fold_variables(value text, other text) RETURNS text LANGUAGE plpgsql AS 'DECLARE local text := other; plain holders.plain_name%TYPE := other; c_name holders.name%TYPE := other; copied c_name%TYPE := other; BEGIN RETURN concat_ws($$,$$, lower(other), lower(local), lower(plain), lower(c_name), lower(copied), fold_text(local), lower($$ÉA$$)); END';
SELECT fold_variables(name, plain_name), fold_variables(plain_name, plain_name) FROM holders;
-- expected: SELECT 1 [('Éa,Éa,éa,Éa,Éa,Éa,éa', 'éa,éa,éa,Éa,Éa,éa,éa')]
CREATE FUNCTION fold_rows() RETURNS text LANGUAGE plpgsql AS 'DECLARE typed holders%ROWTYPE; selected record; looped record; executed record; BEGIN SELECT * INTO typed FROM holders; SELECT name, plain_name INTO selected FROM holders; FOR looped IN SELECT name || $$É$$ AS name FROM holders LOOP END LOOP; EXECUTE $$SELECT name FROM holders$$ INTO executed; RETURN concat_ws($$,$$, lower(typed.name), lower(typed.plain_name), lower(selected.name), lower(selected.plain_name), lower(looped.name), lower(executed.name)); END';
SELECT fold_rows();
-- expected: SELECT 1 [('Éa,éa,Éa,éa,ÉaÉ,Éa',)]
CREATE UNIQUE INDEX ON holders (fold_text(name));
INSERT INTO holders (name) VALUES ('éA');
-- expected: INSERT 0 1
INSERT INTO holders (name) VALUES ('Éa') ON CONFLICT (fold_text(name)) DO NOTHING;
-- expected: INSERT 0 0
CREATE TYPE person AS (name text COLLATE "C");
CREATE TABLE persons (person person);
CREATE UNIQUE INDEX ON persons (((person).name));
INSERT INTO persons VALUES (ROW('a')), (ROW('a')) ON CONFLICT (((person).name)) DO NOTHING;
-- expected: INSERT 0 1
