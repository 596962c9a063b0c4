-- flags: open
-- After a NOT VALID constraint of a domain, REFRESH and CREATE TABLE AS check values that already have the domain's type. INSERT ... SELECT does not.
CREATE DOMAIN tag AS text;
CREATE TABLE payees AS SELECT 'old'::tag AS tag;
CREATE MATERIALIZED VIEW stored_payees AS TABLE payees;
CREATE MATERIALIZED VIEW stored_tags AS SELECT '{old}'::tag[] AS tags;
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
REFRESH MATERIALIZED VIEW stored_payees;
-- expected: REFRESH MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW stored_tags;
-- expected: REFRESH MATERIALIZED VIEW
CREATE TABLE former_payees AS TABLE payees;
-- expected: SELECT 1
