-- Probably PREPARE resolves its parameter types before the session refreshes its catalog.
/* session 2 */ SELECT 1;
CREATE TYPE entry_side AS ENUM ('debit', 'credit');
/* session 2 */ PREPARE select_side(entry_side) AS SELECT $1;
-- expected: PREPARE
-- actual: ERROR 42704
DROP TYPE entry_side;
