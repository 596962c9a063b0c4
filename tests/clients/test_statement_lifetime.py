"""No statement uses the deadline or the catalog version of another one."""

import time

import pytest

from support.protocol_client import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse
from support.replica_group import query_value


def test_deadline_ends_with_its_message(single_node_group):
    with single_node_group.connect() as connection, single_node_group.connect() as other:
        connection.execute("BEGIN; DECLARE report CURSOR FOR SELECT generate_series(1, 1000)")
        connection.execute("SET statement_timeout = '1s'; FETCH report; SET statement_timeout = 0")
        other.execute(";".join(f"CREATE TABLE ledger_{index} ()" for index in range(100)))
        time.sleep(1.1)
        assert query_value(connection, "SELECT %s::int", [1]) == 1
        assert connection.execute("FETCH ALL report").rowcount == 999


def test_regclass_parameter_is_resolved_at_bind(single_node_group):
    with ProtocolClient(single_node_group) as client, single_node_group.connect() as other:
        other.execute("CREATE SEQUENCE invoices")
        client.exchange_messages(encode_parse("SELECT nextval($1)", "next"), SYNC)
        other.execute("ALTER SEQUENCE invoices RENAME TO old_invoices; CREATE SEQUENCE invoices START 1000")
        reply = client.exchange_messages(encode_bind("", "next", [b"invoices"]), encode_execute(), SYNC)
        assert reply.get_result() == [("1000",)]


@pytest.mark.parametrize("statement", ["DECLARE report CURSOR FOR TABLE accounts; FETCH ALL report",
                                       "PREPARE report AS TABLE accounts; EXECUTE report"])
def test_replica_compiles_with_catalog_of_snapshot(module_group, statement):
    with module_group.connect() as primary:
        primary.execute("CREATE TABLE accounts AS SELECT 1 AS id")
        module_group.wait_for_replicas()
        with ProtocolClient(module_group.get_replicas()[0]) as replica:
            replica.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            primary.execute("DROP TABLE accounts")
            module_group.wait_for_replicas()
            assert replica.run_query(statement).get_result() == [("1",)]
