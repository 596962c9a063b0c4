"""Random LISTEN, NOTIFY and transaction commands of three sessions."""

import contextlib
import random

import psycopg

from support.waiting import wait_until

SESSION_COUNT = 3
COMMANDS = [
    "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s", "SELECT 1 / 0",
    "LISTEN {channel}", "LISTEN {channel}", "UNLISTEN {channel}", "NOTIFY {channel}",
    "NOTIFY {channel}, '{payload}'", "SELECT pg_notify('{channel}', '{payload}') FROM generate_series(1, 2)",
    "SELECT pg_notify('', '')", "SELECT pg_notify('a', repeat('x', 8000))",
    "SELECT * FROM pg_listening_channels() ORDER BY 1",
    "DO $$BEGIN NOTIFY a, 'kept'; BEGIN NOTIFY a, 'undone'; PERFORM 1 / 0; "
    "EXCEPTION WHEN OTHERS THEN END; END$$",
]


def record_schedule(server, seed):
    generator = random.Random(seed)
    with contextlib.ExitStack() as stack:
        *connections, marker = [stack.enter_context(server.connect(prepare_threshold=None))
                                for _ in range(SESSION_COUNT + 1)]
        records = [[] for _ in connections]
        for connection, record in zip(connections, records):
            connection.add_notify_handler(lambda notification, record=record: record.append(notification[:2]))
            connection.execute("LISTEN marker")
        outcomes = []
        for step in range(300):
            command = generator.choice(COMMANDS).format(channel=generator.choice("ab"),
                                                        payload=generator.randrange(3))
            try:
                cursor = generator.choice(connections).execute(command)
                outcomes.append((command, cursor.statusmessage, cursor.description and cursor.fetchall()))
            except psycopg.Error as error:
                outcomes.append((command, error.sqlstate))
            # Delivery is asynchronous, so each idle session catches up before the next step.
            marker.execute(f"NOTIFY marker, '{step}'")
            for connection, record in zip(connections, records):
                if connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
                    wait_until(lambda: connection.execute("") and ("marker", str(step)) in record,
                               "the marker arrives")
            outcomes.append([len(record) for record in records])
        return outcomes, records


def test_notifications(single_node_group, postgresql, seed):
    outcomes, records = record_schedule(single_node_group, seed)

    assert (outcomes, records) == record_schedule(postgresql, seed)
    assert any(channel != "marker" for record in records for channel, _ in record)
