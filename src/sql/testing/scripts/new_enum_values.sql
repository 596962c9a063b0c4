-- An added enum value can be used only after its transaction has committed.
CREATE TYPE payment_state AS ENUM ('open');
CREATE TABLE payments (state payment_state);
BEGIN;
ALTER TYPE payment_state ADD VALUE 'held';
INSERT INTO payments VALUES ('open');
SAVEPOINT attempt;
INSERT INTO payments VALUES ('held');
> ERROR 55P04
ROLLBACK TO attempt;
SELECT enum_last(NULL::payment_state);
> ERROR 55P04
ROLLBACK TO attempt;
COMMIT;
INSERT INTO payments VALUES ('held');
SELECT state FROM payments ORDER BY state;
> open
> held
CREATE TYPE card_state AS ENUM ('open');
DO $$ DECLARE s card_state; BEGIN
  ALTER TYPE card_state ADD VALUE 'held';
  COMMIT;
  s := 'held';
  ASSERT s = enum_last(s);
END $$;
