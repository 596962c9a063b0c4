"""The reply to a commit or a decision describes what has happened to the transaction that it names."""

import pytest

from support.protocol_client import (
    FLUSH, SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse, encode_run)


@pytest.mark.parametrize("statement, expected_sqlstate", [
    ("COMMIT", "08006"), ("PREPARE TRANSACTION 'payout'", "08006"), ("ROLLBACK", "57P01")])
def test_termination_before_sync_does_not_imply_a_rollback(start_group, statement, expected_sqlstate):
    group = start_group(node_count=1)
    with group.connect() as administrator, ProtocolClient(group) as client:
        client.run_query("CREATE TABLE payouts (id int)")
        client.run_query("BEGIN; INSERT INTO payouts VALUES (1)")
        client.exchange_messages(encode_run(statement), FLUSH, final_message_types=b"C")
        administrator.execute("SELECT pg_terminate_backend(%s)", [client.process_id])
        assert client.exchange_messages(final_message_types=b"E").sqlstate == expected_sqlstate


def test_large_prepared_decisions_keep_their_gids(start_group):
    with ProtocolClient(start_group(node_count=1)) as client:
        client.run_query("CREATE TABLE payments (gid text)")
        for gid in ["first", "second"]:
            client.run_query(f"BEGIN; INSERT INTO payments VALUES ('{gid}'); PREPARE TRANSACTION '{gid}'")
            client.exchange_messages(encode_parse(f"COMMIT PREPARED /* {'x' * 9000} */ '{gid}'", gid), SYNC)
        client.exchange_messages(encode_bind(statement="second"), encode_execute(), SYNC)
        assert client.run_query("TABLE payments").rows == [("second",)]
