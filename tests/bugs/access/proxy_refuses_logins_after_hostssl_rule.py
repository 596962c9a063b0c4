"""After a reload turns TLS on and requires it by a `hostssl` rule, a proxy with `--sslmode prefer` refuses every new login while an old session is open.

It is proxy_refuses_logins_after_tls_is_required with an access rule instead of `tls_mode = "required"`. A direct client with `prefer` logs in.

Promises: S71 and docs/proxy.md (`--sslmode` works as in libpq); open sessions continue after a reload, and new ones can log in.
Cause: Forwarder::ForwardReplies (src/proxy/forwarder.cc) retires the plaintext connection only for kTlsRequiredMessage, and not for
"no pg_hba.conf entry ... no encryption".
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
    (group.get_node_directory(0) / "pg_hba.conf").write_text("hostssl all all all scram-sha-256\n")
    settings_path = group.get_node_directory(0) / "tallydb.toml"
    settings_path.write_text(settings_path.read_text().replace('tls_mode = "off"', 'tls_mode = "optional"\nhba_file = "pg_hba.conf"'))
    run_command("reload", "--data-dir", group.get_node_directory(0))
    if IS_CONTROL:
        proxy_port = start_proxy(group)
    psycopg2.connect(host="127.0.0.1", port=group.base_port, user="tallydb", password=group.password, sslmode="prefer").close()
    check_equal("a new client logs in through the proxy within 15 s", wait_until(lambda: has_encrypted_login(proxy_port), 15), True)
exit_with_result()
