-- ddl/view_statement.cc (CreateView) analyzes the query before it locks the view, and SchemaEditor::LockNewDependencies
-- calls HasTypeChanged only for a dependency that the old definition lacks. The committed view cannot be read.
CREATE TYPE hold_state AS ENUM ('pending', 'done');
CREATE VIEW initial_state AS SELECT 'done'::hold_state AS state;
BEGIN;
ALTER TYPE hold_state RENAME VALUE 'pending' TO 'authorized';
/* session 2 */ CREATE OR REPLACE VIEW initial_state AS SELECT 'pending'::hold_state AS state;
COMMIT;
SELECT count(state) FROM initial_state;
-- expected: SELECT 1 [('1',)]
-- actual: ERROR 22P02
DROP TYPE hold_state CASCADE;
