# flags: open
"""After `tls_mode = "required"` is reloaded, new clients still log in over a proxy's plaintext connection, without a time limit.

The node offered no TLS when the proxy connected, so the proxy's default `--sslmode prefer` chose plaintext. That connection
stays open while it has any client, as it always has behind a pool. The reload succeeds and direct plaintext logins fail, but
each new session of the proxy still sends its login and its payments unencrypted.

Promises: O63 (`required` accepts no plaintext) and S71 (the node applies tls_mode to the proxy's connection, and every limit to
each client).

Cause: CheckTlsRequirement (src/pgwire/startup.cc) accepts every channel, because its multiplexed connection has passed the check
under the earlier setting. A fix is to check the channel's transport at each login, or to close such connections at the reload.

--control starts the proxy after the reload.
"""
import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command
from clients_support import IS_CONTROL, connect_to_port, start_proxy


def has_plaintext_session(port):
    try:
        return execute_sql(connect_to_port(group, port), "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()") == [(False,)]
    except psycopg2.OperationalError:
        return False


with open_group(27500, 1, ["memory_budget_mb=256", "tls_mode=off"]) as group:
    if not IS_CONTROL:
        proxy_port = start_proxy(group)
        pool = [connect_to_port(group, proxy_port) for _ in range(4)]
    settings_path = group.get_node_directory(0) / "tallydb.toml"
    settings_path.write_text(settings_path.read_text().replace('tls_mode = "off"', 'tls_mode = "required"'))
    run_command("reload", "--data-dir", group.get_node_directory(0))
    assert not has_plaintext_session(group.base_port), "the reload has not applied tls_mode"
    if IS_CONTROL:
        proxy_port = start_proxy(group)
    check_equal("a new login through the proxy is unencrypted after the reload", has_plaintext_session(proxy_port), False)
exit_with_result()
