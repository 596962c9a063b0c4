"""Generates schedules for the tables of schedule_runner.SCHEMA."""

import itertools
import random

from isolation.schedule_runner import SESSION_COUNT, Step

STEP_COUNT = 30
LEVELS = ["READ COMMITTED"] * 3 + ["REPEATABLE READ"] * 2 + ["SERIALIZABLE"]
# Each occurrence of a placeholder is drawn separately, except that {same_key} has one value per statement.
# {new_key} is a key that no other step uses.
CHOICES = {
    "key": [1, 1, 1, 2, 2, 3, 4, 5],
    "small": [1, 2],
    "amount": [5, 12, 18, 30],
    "mode": ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"],
    "policy": ["", "", "", "NOWAIT", "SKIP LOCKED"],
    "table_mode": ["ROW SHARE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"],
}
FOREIGN_KEY_OPTIONS = ["", "ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE SET NULL ON UPDATE RESTRICT",
                       "DEFERRABLE INITIALLY DEFERRED", "ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED"]
TRIGGERS = [
    *(f"BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION run_trigger_action({action})"
      for action in ["set_branch", "set_code", "set_id"]),
    *(f"{timing} UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION run_trigger_action({action})"
      for timing, action in [("BEFORE", "skip_row"), ("BEFORE", "write_note"), ("AFTER", "write_note")]),
    "BEFORE UPDATE OR DELETE ON accounts EXECUTE FUNCTION run_trigger_action(open_account)",
    "BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION copy_total()"]
COMPACTING_STATEMENT = "SELECT count(*) FROM (SELECT FROM lock_padding FOR KEY SHARE) locked"
TEMPLATES = {
    "read": """
        SELECT * FROM accounts
        SELECT * FROM accounts WHERE id = {key}
        SELECT * FROM accounts WHERE code = {key}
        SELECT id FROM accounts WHERE branch = {small}
        SELECT * FROM accounts WHERE branch = {small}
        SELECT * FROM accounts WHERE card = {small} AND balance > 15
        SELECT max(code) FROM accounts
        SELECT id FROM accounts ORDER BY id DESC LIMIT 2
        SELECT * FROM postings LEFT JOIN accounts ON accounts.id = account_id""",
    "update": """
        UPDATE accounts SET balance = balance + 7 WHERE id = {key}
        UPDATE accounts SET balance = balance - 7 WHERE code = {key} RETURNING *
        UPDATE accounts SET balance = {amount} WHERE id = {key} AND balance > 15 RETURNING *
        UPDATE accounts SET branch = {small} WHERE id = {key} RETURNING *
        UPDATE accounts SET balance = balance + 1 WHERE branch = {small} RETURNING *
        UPDATE accounts SET card = {small} WHERE id = {key}
        UPDATE accounts SET balance = 5 WHERE card = {small} AND balance > 15 RETURNING *
        UPDATE accounts SET id = id, code = code, balance = balance WHERE id = {key}
        UPDATE postings SET amount = amount + 1 WHERE id = {key} RETURNING *
        UPDATE notes SET total = total + 1 WHERE id = {small} RETURNING *""",
    "key": """
        UPDATE accounts SET code = {key} WHERE id = {key} RETURNING *
        UPDATE accounts SET code = NULL WHERE id = {key}
        UPDATE accounts SET code = {new_key} WHERE code = {key} RETURNING *
        UPDATE accounts SET id = {new_key} WHERE id = {key} RETURNING *
        UPDATE accounts SET id = {key} WHERE code = {key} RETURNING *""",
    "insert": """
        INSERT INTO accounts VALUES ({new_key}, {key}, {small}, {small}, {amount})
        INSERT INTO accounts VALUES ({key}, NULL, {small}, NULL, {amount})
        INSERT INTO accounts VALUES ({same_key}, {same_key}, {small}, {small}, {amount})
        INSERT INTO accounts VALUES ({new_key}, NULL, {small}, {small}, {amount})
        DELETE FROM accounts WHERE id = {key} RETURNING *
        DELETE FROM accounts WHERE code = {key} RETURNING *
        DELETE FROM accounts WHERE branch = {small} AND balance < 15 RETURNING *
        DELETE FROM accounts WHERE id = {same_key}; INSERT INTO accounts VALUES ({same_key}, {same_key}, \
            1, NULL, 10)
        INSERT INTO notes SELECT {new_key}, sum(balance) FROM accounts RETURNING *""",
    "upsert": """
        INSERT INTO accounts AS a VALUES ({key}, NULL, {small}, NULL, {amount}) ON CONFLICT (id) DO UPDATE \
            SET balance = a.balance + 1 RETURNING *
        INSERT INTO accounts AS a VALUES ({new_key}, {key}, {small}, NULL, {amount}) ON CONFLICT (code) DO \
            UPDATE SET balance = excluded.balance WHERE a.balance < 15 RETURNING *
        INSERT INTO accounts VALUES ({key}, {key}, 1, NULL, 1) ON CONFLICT (id) DO UPDATE SET code = \
            excluded.code
        INSERT INTO accounts VALUES ({new_key}, {key}, {small}, NULL, {amount}) ON CONFLICT (code) DO NOTHING
        INSERT INTO accounts VALUES ({new_key}, NULL, {small}, {small}, 20) ON CONFLICT (card) WHERE \
            balance > 15 DO UPDATE SET balance = {amount} RETURNING *
        INSERT INTO accounts VALUES ({key}, {key}, {small}, {small}, {amount}) ON CONFLICT DO NOTHING""",
    "join": """
        UPDATE accounts a SET balance = balance + amount FROM postings p WHERE a.id = account_id AND p.id \
            = {key} RETURNING *
        UPDATE postings p SET amount = balance FROM accounts a WHERE a.id = account_id AND p.id = {key} \
            RETURNING *
        UPDATE accounts a SET balance = a.balance + b.balance FROM accounts b WHERE a.id = {key} AND b.id \
            = a.branch RETURNING *
        DELETE FROM postings p USING accounts a WHERE a.id = account_id AND balance > 15 AND p.id = {key} \
            RETURNING *
        UPDATE accounts SET balance = (SELECT sum(balance) FROM accounts) WHERE id = {key} RETURNING *
        UPDATE accounts SET balance = (SELECT amount FROM postings p WHERE p.id = branch) WHERE id = {key} \
            RETURNING *
        UPDATE accounts SET balance = balance + 1 WHERE id = {key} AND EXISTS (SELECT 1 FROM postings p \
            WHERE p.id = branch AND amount < 3) RETURNING *
        UPDATE accounts SET balance = balance + 1 WHERE id = {key} AND NOT EXISTS (SELECT FROM postings p \
            WHERE p.id = branch AND amount + 10 < balance) RETURNING *
        SELECT * FROM accounts WHERE id = {key} AND EXISTS (SELECT FROM postings p WHERE p.id = branch AND \
            amount + 5 < balance) FOR {mode}
        UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT account_id FROM postings WHERE id = \
            {key}) RETURNING *
        UPDATE accounts SET balance = balance + 1 WHERE id = {key} RETURNING id, (SELECT sum(balance) FROM \
            accounts)
        UPDATE accounts SET balance = balance + amount FROM (VALUES ({key}, 3)) v (account_id, amount) \
            WHERE id = account_id RETURNING *
        SELECT * FROM postings p JOIN accounts a ON a.id = account_id WHERE p.id = {key} FOR {mode} {policy}
        SELECT * FROM postings p LEFT JOIN accounts a ON a.id = amount WHERE p.id = {key} FOR {mode} OF p""",
    "lateral": """
        SELECT * FROM accounts a, LATERAL (SELECT balance - 8 AS rest) s WHERE id = {key} AND rest >= 0 \
            FOR {mode} OF a
        SELECT * FROM accounts a, LATERAL (SELECT amount + balance FROM postings WHERE id = branch) s \
            WHERE a.id = {key} FOR {mode} OF a
        SELECT * FROM accounts a LEFT JOIN LATERAL (SELECT coalesce(amount, 0) + balance FROM postings \
            WHERE id = branch AND balance < 18) s ON true WHERE a.id = {key} FOR {mode} OF a
        SELECT * FROM accounts a LEFT JOIN LATERAL (SELECT balance * 2 WHERE balance > 15) s ON true ORDER \
            BY id + 0 FOR {mode} OF a
        SELECT * FROM accounts a, LATERAL (SELECT balance UNION ALL SELECT -balance) s WHERE id = {key} \
            FOR {mode} OF a
        SELECT * FROM accounts a, LATERAL (VALUES (balance + 1)) s WHERE id = {key} FOR {mode} OF a
        SELECT * FROM accounts a, LATERAL (SELECT sum(amount) + balance FROM postings WHERE id = branch) s \
            WHERE a.id = {key} FOR {mode} OF a""",
    "with": """
        WITH d AS (DELETE FROM accounts WHERE id = {key} RETURNING *) INSERT INTO notes SELECT {new_key}, \
            balance FROM d RETURNING *
        WITH u AS (UPDATE accounts SET balance = balance + 1 WHERE id = {key} RETURNING id, balance) \
            SELECT * FROM u UNION ALL SELECT id, balance FROM accounts
        WITH i AS (INSERT INTO accounts VALUES ({new_key}, {key}, 1, NULL, 1) ON CONFLICT (code) DO \
            NOTHING RETURNING id) SELECT id FROM i UNION ALL SELECT id FROM accounts
        WITH s AS (SELECT id, balance FROM accounts WHERE id = {key} FOR UPDATE) UPDATE accounts a SET \
            balance = s.balance + 1 FROM s WHERE a.id = s.id RETURNING *
        WITH s AS (SELECT id FROM accounts ORDER BY id FOR {mode} {policy}) SELECT * FROM s LIMIT {small}
        WITH u AS (UPDATE accounts SET balance = balance - 1 WHERE id = {key} RETURNING 1 AS amount) \
            UPDATE accounts SET balance = balance + (SELECT amount FROM u) WHERE id = {key} RETURNING *
        WITH d AS (DELETE FROM accounts WHERE id = {key} RETURNING balance) UPDATE accounts SET balance = \
            (SELECT balance FROM d) WHERE id = {key} RETURNING *
        WITH u AS (UPDATE accounts SET branch = 3 WHERE id = {key} RETURNING balance) INSERT INTO accounts \
            VALUES ({key}) ON CONFLICT (id) DO UPDATE SET balance = (SELECT balance FROM u) RETURNING \
            *""",
    "lock": """
        SELECT * FROM accounts WHERE id = {key} FOR {mode} {policy}
        SELECT * FROM accounts WHERE code = {key} FOR {mode} {policy}
        SELECT * FROM accounts WHERE balance > 5 ORDER BY id LIMIT {small} FOR {mode} {policy}
        SELECT * FROM accounts ORDER BY balance DESC, id LIMIT 1 OFFSET 1 FOR {mode} {policy}
        SELECT * FROM accounts WHERE branch = {small} ORDER BY id LIMIT 1 FOR {mode} {policy}
        SELECT * FROM (SELECT * FROM accounts FOR {mode}) s WHERE id = {key}
        SELECT (SELECT balance FROM accounts WHERE id = n FOR {mode}) FROM generate_series(1, 3) n
        UPDATE accounts SET branch = 3 WHERE id = (SELECT id FROM accounts WHERE branch = {small} ORDER BY \
            id LIMIT 1 FOR UPDATE {policy}) RETURNING *
        LOCK accounts IN {table_mode} MODE NOWAIT""",
    "routine": """
        SELECT try_transfer({key}, {key}, {amount})
        SELECT try_transfer({key}, {key}, 1), read_total()
        SELECT id, charge_posting(id) FROM accounts WHERE id = {key} FOR {mode}
        UPDATE accounts SET balance = balance + charge_posting({small}) WHERE id = {key} RETURNING *
        UPDATE accounts SET branch = read_total() WHERE id = {key} RETURNING *
        UPDATE accounts SET balance = balance - {amount} WHERE id = {key}""",
    "trigger": """
        SELECT * FROM accounts WHERE id = {key} FOR KEY SHARE
        UPDATE accounts SET balance = balance + {small} WHERE id = {key} RETURNING *
        DELETE FROM accounts WHERE id = {key}
        INSERT INTO accounts VALUES ({key})
        INSERT INTO accounts VALUES ({key}) ON CONFLICT (id) DO UPDATE SET balance = {small} RETURNING *""",
    "savepoint": """
        SAVEPOINT attempt
        SAVEPOINT attempt
        ROLLBACK TO attempt
        ROLLBACK TO attempt
        RELEASE attempt""",
    "cursor": """
        DECLARE scan CURSOR FOR SELECT id FROM accounts ORDER BY id
        DECLARE scan CURSOR FOR SELECT * FROM accounts ORDER BY id FOR {mode} {policy}
        DECLARE scan CURSOR FOR SELECT * FROM accounts WHERE id = {key} FOR {mode} {policy}
        DECLARE scan CURSOR WITH HOLD FOR SELECT * FROM accounts WHERE branch = {small} ORDER BY id, balance
        DECLARE scan CURSOR FOR SELECT count_postings(n), read_total() FROM generate_series(1, 3) n
        FETCH {small} scan
        FETCH ALL scan""",
    "advisory": """
        SELECT pg_advisory_xact_lock({small})
        SELECT pg_advisory_xact_lock_shared({small})
        SELECT pg_try_advisory_xact_lock({small})
        SELECT pg_try_advisory_lock({small})
        SELECT pg_advisory_unlock({small})
        SELECT id FROM accounts WHERE id = {small} AND pg_try_advisory_lock(id) FOR UPDATE
        SELECT id FROM accounts WHERE id = {small} AND pg_advisory_xact_lock(id) IS NOT NULL FOR UPDATE""",
    "foreign_key": """
        INSERT INTO postings VALUES ({new_key}, {key}, 1)
        INSERT INTO postings VALUES ({key}, {key}, 1)
        DELETE FROM postings WHERE id = {key} RETURNING *
        UPDATE postings SET account_id = {key} WHERE id = {key}
        UPDATE postings SET id = {new_key} WHERE id = {key}
        DELETE FROM accounts WHERE id = {key}
        UPDATE accounts SET code = {new_key} WHERE id = {key}
        INSERT INTO accounts VALUES ({key}, {key}, 1, NULL, 1)
        UPDATE postings SET amount = 4 WHERE id = {same_key}; UPDATE postings SET amount = 5 WHERE id = \
            {same_key}
        LOCK postings IN {table_mode} MODE NOWAIT
        SET CONSTRAINTS ALL IMMEDIATE""",
    "ddl": """
        TRUNCATE notes
        UPDATE accounts SET branch = 2 WHERE id = {key} RETURNING count_postings({small})
        ALTER TABLE postings ADD COLUMN fee int DEFAULT {amount}
        ALTER TABLE postings DROP COLUMN IF EXISTS fee
        ALTER TABLE accounts ALTER balance TYPE bigint USING balance + 0
        CREATE INDEX IF NOT EXISTS by_amount ON postings (amount, id)
        DROP INDEX IF EXISTS by_amount
        ALTER TABLE accounts ADD CHECK (balance < 25)
        ALTER TABLE accounts ALTER code SET NOT NULL
        ALTER TABLE notes ADD PRIMARY KEY (id)""",
    "partition": """
        SELECT * FROM entries
        SELECT * FROM entries WHERE id >= {key} ORDER BY id LIMIT {small} FOR {mode} {policy}
        SELECT * FROM accounts a JOIN entries e ON e.id = branch WHERE a.id = {key}
        UPDATE entries SET amount = amount + 1 WHERE id >= {key} RETURNING *
        UPDATE entries SET amount = amount + 1 WHERE id = {key} RETURNING *
        DELETE FROM entries WHERE id = {key} RETURNING *
        INSERT INTO entries VALUES ({key}, {amount})
        TRUNCATE late_entries
        LOCK late_entries IN {table_mode} MODE""",
    "prepare": """
        PREPARE TRANSACTION '@{small}'
        PREPARE TRANSACTION '@{small}'
        COMMIT PREPARED '@{small}'
        ROLLBACK PREPARED '@{small}'""",
}


ESCROW_TEMPLATES = """
    SELECT move_money({small}, {amount})
    SELECT move_money({small}, -{amount})
    SELECT move_money({small}, -5), try_payment({small}, {small}, {amount})
    WITH u AS (UPDATE wallets SET balance = balance + 7 WHERE id = {small} RETURNING id) INSERT INTO \
        movements SELECT id, 7 FROM u
    WITH u AS (UPDATE wallets SET balance = balance - 12 WHERE id = {small} AND balance >= 12 RETURNING id) \
        INSERT INTO movements SELECT id, -12 FROM u
    WITH u AS (UPDATE wallets SET balance = balance * 2 WHERE id = {small} RETURNING *) INSERT INTO \
        movements SELECT id, balance / 2 FROM u
    SELECT * FROM wallets WHERE id = {small} FOR {mode} {policy}
    SELECT * FROM wallets"""


class PlaceholderValues:
    def __init__(self, generator, choices, new_keys):
        self._choices = choices
        self._generator = generator
        self._new_keys = new_keys
        self._same_key = generator.choice(choices["key"])

    def __getitem__(self, name):
        if name == "same_key":
            return self._same_key
        return next(self._new_keys) if name == "new_key" else self._generator.choice(self._choices[name])


def generate_schedule(seed, uses_escrow):
    generator, new_keys = random.Random(seed), itertools.count(10)
    features = ["read", "update", *generator.sample(sorted(TEMPLATES), 3) * 2]
    features += ["escrow"] * 5 * uses_escrow
    templates = {**TEMPLATES, "escrow": ESCROW_TEMPLATES}
    choices = {**CHOICES, "key": generator.choice([CHOICES["key"], [1, 1, 1, 1, 2, 5], [1, 4, 4, 4, 5]])}
    level = generator.choice(LEVELS)
    steps, is_in_transaction = [], [False] * SESSION_COUNT
    if "foreign_key" in features:
        steps.append(Step(0, "ALTER TABLE postings ADD FOREIGN KEY (account_id) REFERENCES accounts "
                          f"({generator.choice(['id', 'code'])}) {generator.choice(FOREIGN_KEY_OPTIONS)}"))
        if generator.random() < 0.2:
            steps.append(Step(0, "CREATE TRIGGER on_write BEFORE UPDATE OR DELETE ON postings FOR EACH ROW "
                              "EXECUTE FUNCTION run_trigger_action(delete_later_postings)"))
    if "partition" in features:
        steps.append(Step(0, "CALL create_entries()"))
    if "trigger" in features:
        steps.append(Step(0, f"CREATE TRIGGER on_write {generator.choice(TRIGGERS)}"))
    while len(steps) < STEP_COUNT:
        index = generator.randrange(SESSION_COUNT)
        if not is_in_transaction[index] and generator.random() < 0.7:
            template, is_in_transaction[index] = f"BEGIN ISOLATION LEVEL {level}", True
        elif is_in_transaction[index] and generator.random() < 0.2:
            template, is_in_transaction[index] = generator.choice(["COMMIT"] * 3 + ["ROLLBACK"]), False
        elif is_in_transaction[index] and generator.random() < 0.003:
            template = COMPACTING_STATEMENT
        else:
            template = generator.choice(templates[generator.choice(features)].strip().splitlines())
        statement = template.format_map(PlaceholderValues(generator, choices, new_keys))
        steps += [Step(index, " ".join(part.split())) for part in statement.split(";")]
    return steps
