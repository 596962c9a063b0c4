"""After `tls_mode = "required"` is reloaded, a proxy with the default `--sslmode prefer` refuses every new login for as long as one old session is open.

The node now offers TLS, and the proxy would use it on a new connection, but it keeps opening channels on the plaintext one. Behind a pool
that connection never becomes idle, so no new client can log in until all old sessions end or the proxy restarts. The error's hint,
sslmode=require, is impossible for a client of the proxy. A direct client with `prefer` logs in at once.

Promises: S71 and docs/proxy.md (`--sslmode` works as in libpq); open sessions continue after a reload, and new ones can log in.
Cause: CheckTlsRequirement (src/pgwire/startup.cc) now refuses the channel, but nothing makes the proxy retire its plaintext connection.
Even without old sessions, clients that retry every 20 ms keep that connection open.
--control starts the proxy after the reload.
"""
import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from clients_support import IS_CONTROL, connect_to_port, start_proxy


def has_encrypted_login(port):
    return execute_sql(connect_to_port(group, port), "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()") == [(True,)]


with open_group(27500, 1, ["memory_budget_mb=256", "tls_mode=off"]) as group:
    if not IS_CONTROL:
        proxy_port = start_proxy(group)
        pool = [connect_to_port(group, proxy_port) for _ in range(4)]
    settings_path = group.get_node_directory(0) / "tallydb.toml"
    settings_path.write_text(settings_path.read_text().replace('tls_mode = "off"', 'tls_mode = "required"'))
    run_command("reload", "--data-dir", group.get_node_directory(0))
    if IS_CONTROL:
        proxy_port = start_proxy(group)
    psycopg2.connect(host="127.0.0.1", port=group.base_port, user="tallydb", password=group.password, sslmode="prefer").close()
    check_equal("a new client logs in through the proxy within 15 s", wait_until(lambda: has_encrypted_login(proxy_port), 15), True)
exit_with_result()
