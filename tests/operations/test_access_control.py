"""Authentication, TLS and the protection of secrets."""

import os
import socket
import ssl
import stat
import tempfile
from pathlib import Path

import psycopg
import pytest

from operations.node_service import start_server
from support.commands import run_command, run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.prerequisites import report_missing_prerequisite
from support.replica_group import HOST, query_value
from support.waiting import wait_until


@pytest.fixture(scope="module")
def tls_group(start_module_group):
    return start_module_group(node_count=1, tls_mode="required")


def test_wrong_password_is_refused(tls_group):
    with pytest.raises(psycopg.OperationalError, match='password authentication failed for user "tallydb"'):
        tls_group.connect(password="wrong")


def test_password_parameter_is_refused_and_keeps_the_password(tls_group):
    with tls_group.connect() as connection, pytest.raises(psycopg.errors.SyntaxError):
        connection.execute("ALTER ROLE tallydb PASSWORD %b", ["new"])
    tls_group.connect().close()


def test_plaintext_is_refused_if_tls_is_required(tls_group):
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        tls_group.connect(sslmode="disable")


def test_generated_certificate_supports_verification_and_channel_binding(tls_group):
    certificate_path = tls_group.nodes[0].data_directory / "server.crt"
    text = "0123456789" * 300_000
    with tls_group.connect(sslmode="verify-full", sslrootcert=str(certificate_path),
                           channel_binding="require") as connection:
        assert query_value(connection, "SELECT %s::text", [text]) == text


def test_direct_tls_needs_the_alpn_protocol(tls_group):
    def get_reply_type(protocols):
        node = tls_group.nodes[0]
        context = ssl.create_default_context(cafile=node.data_directory / "server.crt")
        context.set_alpn_protocols(protocols)
        with context.wrap_socket(socket.create_connection(("127.0.0.1", node.sql_port)),
                                 server_hostname="127.0.0.1") as stream:
            stream.sendall(b"\0\0\0\x16\0\3\0\0user\0tallydb\0\0")
            return stream.recv(1)

    assert get_reply_type(["postgresql"]) == b"R"
    assert get_reply_type([]) == b"E"
    with pytest.raises(ssl.SSLError, match="no application protocol"):
        get_reply_type(["http/1.1"])


@pytest.mark.parametrize("mode, is_accepted", [(0o2775, True), (0o2777, False)])
def test_init_by_group_member_in_directory_of_root(mode, is_accepted):
    if os.geteuid() != 0:
        report_missing_prerequisite("root", "only root can run a command as another user")
    user_id = 65534
    # The user cannot enter the directories of pytest, or necessarily that of the executable.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, open(TALLYDB_EXECUTABLE, "rb") as program:
        os.chown(directory, 0, user_id)
        os.chmod(directory, mode)
        result = run_command(f"/proc/self/fd/{program.fileno()}", "init", "--data-dir", directory,
                             "--set", "log_segment_size_mb=1", check=False, user=user_id, group=user_id,
                             pass_fds=[program.fileno()], cwd=directory)
        paths = list(Path(directory).rglob("*"))
        assert (result.returncode == 0, bool(paths)) == (is_accepted, is_accepted), result.stderr
        assert is_accepted or "every user can replace files" in result.stderr
        assert [path for path in paths if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)] == []


def run_with_remote_node(work_directory, script):
    """Runs `script` in a private network namespace, beside a node at the address 192.0.2.1."""
    namespace_command = ["unshare", "--net", "--map-root-user"]
    if run_command(*namespace_command, "ip", "link", check=False).returncode != 0:
        report_missing_prerequisite("namespaces", "network namespaces are not available")
    setup = """
        ip link set lo up
        ip address add 192.0.2.1/32 dev lo
        "$0" init --data-dir node --host 192.0.2.1 --set memory_budget_mb=64 \\
            --set sql_listen_address=0.0.0.0:15432 --set client_timeout_seconds=1
        "$0" server --data-dir "$PWD/node" &>node.log &
        trap 'kill $(jobs -p)' EXIT
        . node/client.env
        until psql -c 'CREATE TABLE items (id int PRIMARY KEY)' &>/dev/null; do sleep 0.1; done
    """
    return run_command(*namespace_command, "bash", "-ec", setup + script, TALLYDB_EXECUTABLE,
                       cwd=work_directory, check=False, timeout_seconds=120)


def test_plaintext_off_loopback_is_refused_by_default(work_directory):
    result = run_with_remote_node(work_directory, "PGSSLMODE=disable psql -c 'SELECT 1'")
    assert "the server requires TLS" in result.stderr


def test_unreachable_client_loses_its_locks(work_directory):
    result = run_with_remote_node(work_directory, """
        mkfifo statements
        psql <statements >client.log &
        exec 3>statements
        echo 'BEGIN; INSERT INTO items VALUES (1); SELECT pg_sleep(0.5);' >&3
        until grep -q INSERT client.log; do sleep 0.01; done
        ip address delete 192.0.2.1/32 dev lo
        psql --host 127.0.0.1 -c 'INSERT INTO items VALUES (1)'
    """)
    assert "INSERT 0 1" in result.stdout, result.stderr


def test_node_and_administrator_of_another_group_are_refused(tls_group, work_directory, base_port):
    peer_address = f"{HOST}:{tls_group.base_port + 10}"
    run_tallydb("init", "--data-dir", work_directory / "other")
    foreign_credentials = work_directory / "other/group.pem"

    result = run_tallydb("status", "--peer", peer_address, "--credentials", foreign_credentials, check=False)
    run_tallydb("init", "--data-dir", work_directory / "foreign", "--port", base_port, "--join", peer_address,
                "--credentials", foreign_credentials)
    start_server(work_directory / "foreign")

    assert result.returncode == 1 and "another replica group" in result.stderr
    wait_until(lambda: "another replica group" in (work_directory / "foreign.log").read_text(), "a refusal")
    assert len(tls_group.get_status()["nodes"][0]["members"]) == 1


def test_files_are_private_and_passwords_are_not_logged(tls_group):
    node = tls_group.nodes[0]
    with tls_group.connect() as connection:
        connection.execute("CREATE ROLE clerk LOGIN PASSWORD 'clerk-secret'")
    visible_text = "".join([(tls_group.directory / "node0.log").read_text(), str(node.dump_log()),
                            Path(f"/proc/{node.get_pid()}/cmdline").read_text()])

    for secret in ("clerk-secret", "SCRAM-SHA-256$", tls_group.get_client_variables()["PGPASSWORD"]):
        assert secret not in visible_text
    for path in tls_group.directory.rglob("*"):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
