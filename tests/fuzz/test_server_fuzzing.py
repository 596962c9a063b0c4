"""Generated input neither ends a real server nor causes an internal error. Most useful with a sanitizer."""

import contextlib
import os
import re
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg
import pytest

from differential.message_sequences import MessageSequenceGenerator
from fuzz.builtin_calls import SETUP, generate_calls
from fuzz.frame_relay import FrameRelay
from fuzz.statement_mutator import StatementMutator
from support.paths import REPOSITORY_DIRECTORY
from support.protocol_client import COPY_DONE, SYNC, ProtocolClient, encode_message, encode_query, encode_run

SCRIPT_PATHS = sorted((REPOSITORY_DIRECTORY / "src/sql/testing/scripts").glob("*.sql"))
SEEDS = [pytest.param(seed, marks=[pytest.mark.long] if seed > 0 else [])
         for seed in range(int(os.environ.get("FUZZ_SEED_COUNT", 20)))]
pytestmark = pytest.mark.parametrize("seed", SEEDS)


@pytest.fixture
def node(start_group):
    group = start_group(node_count=1, statement_timeout="1s", lock_timeout="5ms")
    node = group.nodes[0]
    yield node
    assert node.get_pid(), (group.directory / f"{node}.log").read_text()[-8000:]
    node.stop()
    node.verify()


def check_reply(reply, description):
    assert not (reply.sqlstate or "").startswith("XX"), f"{description}: {reply.messages}"


def read_statements(path):
    text = re.sub(r"(?m)^(--|[><=@]).*\n", "", path.read_text())
    return re.findall(r"\s*((?:\$\$.*?\$\$|.)*?);\n", text, re.DOTALL)


def send_statement(client, text, random):
    is_extended = random.random() < 0.3
    reply = client.exchange_messages(encode_run(text, random.randrange(3)) + SYNC if is_extended
                                     else encode_query(text), final_message_types=b"ZG")
    if reply.last_message_type == b"G":
        reply = client.exchange_messages(encode_message(b"d", b"1\t2\n"), COPY_DONE, SYNC * is_extended)
        # As in PostgreSQL, a COPY that fails before it reads the first Sync answers both.
        next_reply = client.exchange_messages(encode_query(""), final_message_types=b"I")
        extra_types = [kind for kind, _ in next_reply.messages[:-1]]
        assert not extra_types or (extra_types == [b"Z"] and is_extended and reply.sqlstate), text
        check_reply(client.exchange_messages(), text)
    check_reply(reply, text)
    return reply


def send_message_sequences(server, random, cycle_count):
    generator = MessageSequenceGenerator(random)
    with ProtocolClient(server) as client:
        for _ in range(cycle_count):
            messages = generator.generate_cycle()
            reply = client.exchange_messages(messages)
            check_reply(reply, messages)
            if reply.messages[-1][1] == b"E" and client.run_query("ROLLBACK TO s").sqlstate:
                client.run_query("ROLLBACK")


def create_items(node):
    with node.connect() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY); CREATE SEQUENCE numbers")


def test_mutated_statements(node, seed):
    """Runs SQL scripts. Before each statement, its mutations run in a savepoint that is rolled back."""
    random, success_count = Random(seed), 0
    scripts = [read_statements(path) for path in SCRIPT_PATHS]
    mutator = StatementMutator(random, [text for script in scripts for text in script])
    for script in random.sample(scripts, 6):
        with ProtocolClient(node) as client:
            client.run_query("BEGIN")
            for text in script:
                if re.match("BEGIN|START|COMMIT|ROLLBACK|END|ABORT|RELEASE|PREPARE TRANSACTION", text):
                    continue
                client.run_query("SAVEPOINT before_mutation")
                for _ in range(10):
                    reply = send_statement(client, mutator.mutate_statement(text), random)
                    success_count += reply.sqlstate is None
                    client.run_query("ROLLBACK TO before_mutation")
                if send_statement(client, text, random).sqlstate:
                    if client.run_query("ROLLBACK TO before_mutation").sqlstate:
                        client.run_query("ROLLBACK; BEGIN")
    assert success_count > 100


def test_builtin_calls_with_boundary_values(node, seed):
    success_count = 0
    with node.connect() as connection, ProtocolClient(node) as client:
        connection.execute(f"SET statement_timeout = 0; {SETUP}")
        for call in generate_calls(connection, Random(seed), count_per_signature=10):
            reply = client.run_query(f"SELECT {call} LIMIT 20")
            check_reply(reply, call)
            success_count += reply.sqlstate is None
    assert success_count > 5000


def test_concurrent_message_sequences(node, seed):
    create_items(node)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda index: send_message_sequences(node, Random(f"{seed}/{index}"), 600), range(3)))


def test_proxy_frames(node, seed):
    create_items(node)
    for index in range(30):
        with (FrameRelay(node, Random(f"{seed}/{index}/frames")) as relay,
              contextlib.suppress(ConnectionError, psycopg.OperationalError)):
            send_message_sequences(relay, Random(f"{seed}/{index}"), 200)
    with node.connect() as connection:
        connection.execute("SET lock_timeout = '30s'; SET statement_timeout = 0; LOCK items")
        assert connection.execute("SELECT nextval('numbers')").fetchone()[0] > 1
