"""`tallydb bench` against PostgreSQL, which shows that the tool does not depend on TallyDB."""

import collections
import csv
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.commands import run_command, run_tallydb
from support.replica_group import query_value
from support.waiting import wait_until

WORKLOADS = [
    "transfer",
    "transfer_returning",
    "transfer_uniform",
    "transfer_pipelined",
    "transfer_two_phase",
    "transfer_two_phase_hot",
    "transfer_credit_first",
    "mix",
    "read_back",
    "for_update",
    "for_update_both",
    "upsert",
    "typed_columns",
    "deadlocks",
    "ledger_function",
    "ledger_interactive",
    "ledger_uuid",
]
SMALL_RUN = {"accounts": 500, "connections": 8, "threads": 2, "warmup": 0, "reload": True}


@pytest.mark.parametrize("server_fixture, node_count", [("postgresql", 1), ("shared_group", 4)])
@pytest.mark.parametrize("workload", WORKLOADS)
def test_workload_commits_what_it_reports(request, server_fixture, node_count, workload):
    server = request.getfixturevalue(server_fixture)
    with BenchmarkProcess(server, workload=workload, **SMALL_RUN) as benchmark:
        benchmark.wait_for_commits()
        report = benchmark.finish()
    prefix = workload.partition("_")[0]
    table = f"{prefix}_transfers" if prefix in ("typed", "ledger") else "transfers"
    with server.connect() as connection:
        assert query_value(connection, f"SELECT count(*) FROM {table}") == report["commit_count"] > 0
    assert report["verified_node_count"] == node_count


@pytest.fixture(scope="module")
def shared_group(start_module_group):
    return start_module_group()


@pytest.mark.parametrize(
    "statement, expected_message",
    [
        ("UPDATE accounts SET balance = balance + 1 WHERE id = 1", "the sum of balances"),
        ("DELETE FROM transfers WHERE id = (SELECT min(id) FROM transfers)", "the number of new ledger rows"),
        (
            "UPDATE transfers SET amount = amount + 1 WHERE id = (SELECT min(id) FROM transfers)",
            "ledger amounts",
        ),
        ("UPDATE accounts SET version = version + 1 WHERE id = 1", "the number of account updates"),
    ],
)
def test_ledger_check_detects_a_foreign_change(postgresql, statement, expected_message):
    with BenchmarkProcess(postgresql, **SMALL_RUN) as benchmark, postgresql.connect() as connection:
        benchmark.wait_for_commits()
        assert connection.execute(statement).rowcount == 1
        with pytest.raises(AssertionError, match=expected_message):
            benchmark.finish()


def test_history_check_detects_a_foreign_posting(postgresql):
    with BenchmarkProcess(postgresql, workload="ledger_uuid", **SMALL_RUN) as benchmark:
        benchmark.wait_for_commits()
        benchmark.finish()
    with postgresql.connect() as connection:
        connection.execute(
            "WITH transfer AS (INSERT INTO ledger_transfers (idempotency_key, amount) "
            "VALUES (gen_random_uuid(), 1) RETURNING id) "
            "INSERT INTO ledger_postings SELECT a.id, 0, transfer.id, 1, 0, 'infinity' "
            "FROM ledger_accounts a, transfer"
        )
    with BenchmarkProcess(postgresql, workload="ledger_uuid", connections=8, warmup=0) as benchmark:
        benchmark._process.wait(timeout=60)
        with pytest.raises(AssertionError, match="unexpected or repeated posting"):
            benchmark.finish()


def test_each_transfer_commits_once_although_connections_break(postgresql, tmp_path):
    history_path = tmp_path / "history.csv"
    with (
        BenchmarkProcess(
            postgresql, workload="transfer_pipelined", history=history_path, **SMALL_RUN
        ) as benchmark,
        postgresql.connect() as connection,
    ):
        for _ in range(5):
            benchmark.wait_for_commits()
            connection.execute(
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
                "WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"
            )
        benchmark.wait_for_commits()
        report = benchmark.finish()
    with history_path.open() as file:
        outcome_counts = collections.Counter(event["outcome"] for event in csv.DictReader(file))
    assert outcome_counts["unknown"] == report["unknown_outcome_count"] > 0
    assert 0 <= report["commit_count"] - outcome_counts["succeeded"] <= outcome_counts["unknown"]


def wait_for_transfers(connection, transfer_count):
    query = "SELECT count(*) FROM transfers"
    expected_count = query_value(connection, query) + transfer_count
    wait_until(lambda: query_value(connection, query) > expected_count, f"{transfer_count} transfers commit")


def test_open_loop_latency_includes_the_wait_for_a_connection(postgresql):
    options = {**SMALL_RUN, "connections": 1, "rate": 500}
    with BenchmarkProcess(postgresql, **options) as benchmark, postgresql.connect() as connection:
        benchmark.wait_for_commits()
        connection.execute("BEGIN; LOCK TABLE transfers; SELECT pg_sleep(1); COMMIT")
        wait_for_transfers(connection, 400)
        # Measured from its actual start, only one of the transfers would be slow.
        assert benchmark.finish()["p99_ms"] > 500


def test_open_loop_latency_includes_the_backlog_at_the_end(postgresql):
    options = {**SMALL_RUN, "connections": 1, "rate": 500}
    with BenchmarkProcess(postgresql, **options) as benchmark, postgresql.connect() as connection:
        benchmark.wait_for_commits()
        wait_for_transfers(connection, 200)
        connection.execute("BEGIN; LOCK TABLE transfers; SELECT pg_sleep(1)")
        with ThreadPoolExecutor() as executor:
            executor.submit(connection.execute, "SELECT pg_sleep(0.3); COMMIT")
            assert benchmark.finish()["p99_ms"] > 500


def test_verifies_the_server_certificate(postgresql):
    paths = {name: postgresql.directory / f"{name}.pem" for name in ("trusted", "foreign")}
    for path in paths.values():
        run_command(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ed25519",
            "-nodes",
            "-subj",
            "/CN=test",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            path,
            "-out",
            path,
            user=postgresql.directory.owner(),
        )
    with postgresql.connect() as connection:
        for setting in (
            f"ssl_cert_file = '{paths['trusted']}'",
            f"ssl_key_file = '{paths['trusted']}'",
            "ssl = on",
        ):
            connection.execute(f"ALTER SYSTEM SET {setting}")
        connection.execute("SELECT pg_reload_conf()")
    report = run_benchmark(
        postgresql, sslmode="verify-full", sslrootcert=paths["trusted"], duration=0.3, **SMALL_RUN
    )
    assert report["verified_node_count"] == 1
    with pytest.raises(AssertionError, match="certificate verify failed"):
        run_benchmark(postgresql, sslmode="verify-ca", sslrootcert=paths["foreign"], failover_timeout=1)


@pytest.mark.parametrize(
    "arguments, variables, expected_message",
    [
        ([], {"PGPASSWORD": "wrong"}, "password authentication failed"),
        (["--accounts=7"], {}, "--accounts is 7, but the table has 500 accounts"),
        (["--merchants=500"], {}, "merchants < accounts"),
        (["--port=none"], {}, 'invalid port "none"'),
    ],
)
def test_names_the_cause_of_an_error(postgresql, arguments, variables, expected_message):
    run_benchmark(postgresql, duration=0, **SMALL_RUN)
    result = run_tallydb("bench", *arguments, env={**postgresql.get_environment(), **variables}, check=False)
    assert result.returncode != 0 and expected_message in result.stderr
