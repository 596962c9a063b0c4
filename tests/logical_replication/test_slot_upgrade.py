"""The slots of release 0.4.0 continue through a rolling upgrade and its finalization."""

import pytest

from logical_replication.pgoutput_consumer import Consumer
from logical_replication.transfer_load import TABLE_NAMES, TransferLoad
from support.commands import run_command
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.waiting import wait_until

LARGE_INSERT = "INSERT INTO documents SELECT repeat('x', 1000) FROM generate_series(1, 200)"


@pytest.mark.long
def test_slots_continue_through_rolling_upgrade(start_group):
    old_executable = get_release_executable("0.4.0")
    group = start_group(3, executable=old_executable)
    table_names = [*TABLE_NAMES, "documents"]

    def execute_statement(statement):
        with group.connect() as connection:
            connection.execute(statement)

    def read_messages(consumer, node):
        return [message for message in consumer.read_changes(node) if message[1][:1] != b"R"]

    def check_nodes():
        """Every node sends the same positions and ids, and `follower` resumes on each."""
        load.wait_for_commits()
        execute_statement(LARGE_INSERT)
        for node, consumer, consumer_messages in zip(group.nodes, node_consumers, node_messages):
            consumer_messages.extend(read_messages(consumer, node))
            messages.extend(read_messages(follower, node))

    def restart_node(node, executable):
        node.stop()
        group.executable = executable
        group.start()
        group.wait_for_replicas()

    load = TransferLoad(group, resolves_prepares=True)
    execute_statement("CREATE TABLE documents (body text)")
    follower, idle_consumer, *node_consumers = [
        Consumer(group, f"slot{index}", table_names) for index in range(5)]
    messages, node_messages = [], [[] for _ in group.nodes]
    execute_statement(f"BEGIN; {LARGE_INSERT}; PREPARE TRANSACTION 'old'")
    with load:
        check_nodes()
        first_node = group.get_replicas()[0]
        restart_node(first_node, TALLYDB_EXECUTABLE)
        check_nodes()
        group.promote_node(first_node)
        execute_statement(f"""BEGIN; {LARGE_INSERT}; CREATE PUBLICATION other FOR TABLE documents;
                              PREPARE TRANSACTION 'new'""")
        # Adds an empty entry.
        execute_statement("INSERT INTO documents SELECT FROM generate_series(1, 530000)")
        check_nodes()
        restart_node(first_node, old_executable)
        execute_statement("COMMIT PREPARED 'new'")
        check_nodes()
        for node in group.nodes:
            restart_node(node, TALLYDB_EXECUTABLE)
            check_nodes()
        wait_until(lambda: run_command(TALLYDB_EXECUTABLE, "upgrade", "finalize", "--dir", group.directory),
                   "the finalization", ignored_errors=AssertionError)
        new_consumer = Consumer(group, "new", table_names)
        execute_statement("COMMIT PREPARED 'old'")
        check_nodes()
    messages.extend(read_messages(follower, None))
    assert read_messages(idle_consumer, None) == messages
    for consumer, consumer_messages in zip(node_consumers, node_messages):
        assert consumer_messages + read_messages(consumer, None) == messages
    new_consumer.read_changes()
    with group.connect() as connection:
        for name in table_names:
            for consumer in (follower, new_consumer):
                consumer.assert_table_is_equal(connection, name)
