# flags: postgresql18
"""A subscription with `sslrootcert=system` connects to a source with any certificate, and also without TLS.

For libpq 16 and later, which PostgreSQL 18's subscriptions use, that value selects the system's roots and sslmode=verify-full,
and a weaker sslmode is an error. Hosted PostgreSQL services publish such connection strings. TallyDB refuses the options
that it lacks, such as channel_binding, but takes this value for the path of a missing file, which it ignores.

Promise: S155, with PostgreSQL's connection strings; an unsupported option fails with 0A000.
Cause: ApplyKeyword (src/client/connection_string.cc) stores the value as a path. `tallydb migrate` shares that code.
A refusal of the option passes. --control adds sslmode=verify-full, which fails.
"""
import subprocess

from access_controls_support import IS_CONTROL, execute_checked, exit_with_failures, format_connection_string, open_session, run_group
from support.postgresql_18 import install_postgresql_18

failures = []
with run_group() as target:
    subscriber = open_session(target)
    for index, tls_mode in enumerate(["required", "off"]):
        with run_group(tls_mode=tls_mode) as source:
            execute_checked(open_session(source), "CREATE PUBLICATION p")
            text = format_connection_string(source, sslrootcert="system", **({"sslmode": "verify-full"} if IS_CONTROL else {}))
            assert subprocess.run([install_postgresql_18() / "psql", text, "--command", "SELECT 1"], capture_output=True).returncode == 2
            if not subscriber.execute(f"CREATE SUBSCRIPTION s{index} CONNECTION '{text}' PUBLICATION p").sqlstate:
                failures.append(f"the subscription accepts a source with {tls_mode=}, which libpq 18 refuses")
exit_with_failures(failures)
