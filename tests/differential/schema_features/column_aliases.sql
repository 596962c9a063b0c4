-- The column aliases of a view keep their columns when an earlier column is dropped.
CREATE TABLE amounts (obsolete text, note text, debit integer, credit integer);
ALTER TABLE amounts DROP obsolete;
INSERT INTO amounts VALUES ('first', 2, 3);
CREATE VIEW debits AS SELECT amount FROM amounts source (label, amount);
CREATE VIEW joined_debits AS SELECT amount FROM (amounts CROSS JOIN (SELECT 1) one) source (label, amount);
CREATE VIEW paired_debits AS SELECT b.amount FROM amounts a LEFT JOIN amounts b (label, amount) USING (credit);
CREATE MATERIALIZED VIEW stored_debits AS SELECT amount FROM amounts source (label, amount);
ALTER TABLE amounts DROP note, ADD fee integer;
TABLE debits;
TABLE joined_debits;
TABLE paired_debits;
UPDATE debits SET amount = amount + 7;
REFRESH MATERIALIZED VIEW stored_debits;
TABLE stored_debits;
TABLE amounts;
DO $$ BEGIN EXECUTE 'CREATE VIEW restored_debits AS ' || pg_get_viewdef('debits'::regclass); END $$;
TABLE restored_debits;

-- The printed definition of a view stays updatable after its table gets a column.
CREATE VIEW all_columns AS SELECT * FROM amounts WHERE debit > 0;
CREATE VIEW one_column AS SELECT credit FROM amounts;
ALTER TABLE amounts ADD tax integer;
DO $$ BEGIN
    EXECUTE 'CREATE VIEW restored_columns AS ' || pg_get_viewdef('all_columns'::regclass);
    EXECUTE 'CREATE VIEW restored_column AS ' || pg_get_viewdef('one_column'::regclass);
END $$;
UPDATE restored_columns SET fee = 1 RETURNING *;
UPDATE restored_column SET credit = 4 RETURNING *;
