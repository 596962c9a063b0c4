"""While the commit of a pipeline waits, its client has no reply that PostgreSQL would withhold."""

from random import Random

from support.protocol_client import FLUSH, SYNC, ProtocolClient, encode_message, encode_query, encode_run
from support.replica_group import query_value
from support.waiting import wait_until

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts VALUES (1), (2);
CREATE TABLE payments (account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"""
PAYMENT = "INSERT INTO payments VALUES (1)"
BLOCKED_PAYMENT = "INSERT INTO payments VALUES (2)"
LARGE_RESULT = "SELECT repeat('x', 1000) FROM generate_series(1, {row_count})"
PIPELINE_COUNT = 12


def generate_pipeline(generator):
    """Returns the messages, and the number of their command cycles. The last commit waits for account 2."""
    cycles = [generator.choice([
        encode_query(PAYMENT), encode_run(PAYMENT) + SYNC, encode_run("SELECT 1 / 0") + SYNC,
        encode_run(LARGE_RESULT.format(row_count=generator.randrange(28, 34))) + SYNC])
        for _ in range(generator.randrange(4))]
    steps = [encode_run(PAYMENT), encode_run("DO $$ BEGIN RAISE DEBUG 'hidden'; END $$"), FLUSH,
             encode_run("DO $$ BEGIN RAISE NOTICE 'shown'; END $$"), encode_run("SELECT repeat('x', 1500)")]
    last_cycle = generator.choice([
        b"".join([*generator.choices(steps, k=generator.randrange(4)), encode_run(BLOCKED_PAYMENT),
                  generator.choice([b"", b"", FLUSH, encode_message(b"C", b"P", "")]), SYNC]),
        encode_query(f"{PAYMENT}; {BLOCKED_PAYMENT}")])
    return b"".join([*cycles, last_cycle]), len(cycles) + 1


def list_early_tags(server, messages, cycle_count):
    """Returns the command tags of the last cycle that arrive while its commit waits."""
    with server.connect() as holder, ProtocolClient(server) as client:
        holder.execute("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE")
        client.send_messages(messages)
        wait_until(lambda: query_value(holder, "SELECT count(*) FROM pg_locks WHERE NOT granted"),
                   "the commit waits")
        for _ in range(cycle_count - 1):
            client.exchange_messages()
        return [body for message_type, body in client.read_available_messages() if message_type == b"C"]


def test_random_pipelines(servers, single_node_group, postgresql, seed):
    servers.execute(SCHEMA)
    generator = Random(seed)
    for _ in range(PIPELINE_COUNT):
        messages, cycle_count = generate_pipeline(generator)
        expected_tags = list_early_tags(postgresql, messages, cycle_count)
        tags = list_early_tags(single_node_group, messages, cycle_count)
        assert tags == expected_tags[:len(tags)], messages
