-- The routines that schedules call. Their tables are those of schedule_runner.py.

CREATE OR REPLACE FUNCTION read_total() RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT sum(balance) FROM accounts);
END $$;

CREATE OR REPLACE FUNCTION count_postings(posted_amount int) RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT count(*) FROM postings WHERE amount = posted_amount);
END $$;

CREATE OR REPLACE FUNCTION charge_posting(posting_id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  UPDATE postings SET amount = amount + 1 WHERE id = posting_id;
  RETURN 1;
END $$;

CREATE OR REPLACE FUNCTION try_transfer(payer int, payee int, amount int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  UPDATE accounts SET balance = balance + amount WHERE id = payee;
  UPDATE accounts SET balance = balance - amount WHERE code = payer;
  RETURN read_total();
EXCEPTION WHEN integrity_constraint_violation THEN
  RETURN -read_total();
END $$;

CREATE OR REPLACE FUNCTION run_trigger_action() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  CASE TG_ARGV[0]
    WHEN 'set_branch' THEN NEW.branch := 3 - OLD.branch;
    WHEN 'set_code' THEN NEW.code := NEW.code + 100 * (NEW.balance % 2);
    WHEN 'set_id' THEN NEW.id := NEW.id + 100 * (NEW.balance % 2);
    WHEN 'skip_row' THEN IF OLD.id = 1 THEN RETURN NULL; END IF;
    WHEN 'write_note' THEN INSERT INTO notes VALUES (OLD.id + 100, read_total());
    WHEN 'open_account' THEN INSERT INTO accounts VALUES (5, 5, 1, NULL, 10) ON CONFLICT DO NOTHING;
    WHEN 'delete_later_postings' THEN
      DELETE FROM postings WHERE account_id = OLD.account_id AND id > OLD.id AND pg_trigger_depth() = 2;
  END CASE;
  IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
  RETURN NEW;
END $$;

CREATE OR REPLACE FUNCTION copy_total() RETURNS trigger STABLE LANGUAGE plpgsql AS $$
BEGIN
  NEW.branch := read_total();
  RETURN NEW;
END $$;

CREATE OR REPLACE PROCEDURE create_entries() LANGUAGE plpgsql AS $$
BEGIN
  CREATE TABLE entries (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
  CREATE TABLE early_entries PARTITION OF entries FOR VALUES FROM (1) TO (3);
  CREATE TABLE late_entries PARTITION OF entries FOR VALUES FROM (3) TO (MAXVALUE);
  INSERT INTO entries VALUES (1, 1), (2, 2), (3, 3), (4, 4);
END $$;

CREATE OR REPLACE FUNCTION move_money(wallet int, delta int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  UPDATE wallets SET balance = balance + delta WHERE id = wallet;
  INSERT INTO movements VALUES (wallet, delta);
  RETURN delta;
END $$;

CREATE OR REPLACE FUNCTION try_payment(payer int, payee int, delta int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  RETURN move_money(payee, delta) - move_money(payer, -delta);
EXCEPTION WHEN check_violation THEN
  RETURN 0;
END $$;
