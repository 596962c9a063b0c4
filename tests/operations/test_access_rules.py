"""The rules of hba_file, and client certificates."""

import psycopg
import pytest

from operations.node_settings import change_settings, reload_node
from operations.test_diagnosis import read_audit_records
from support.commands import run_command
from support.proxy_process import ProxyProcess
from support.replica_group import query_value
from support.waiting import wait_until

NO_ENTRY = "no pg_hba.conf entry"
REJECTION = "pg_hba.conf rejects connection"


def create_certificate(directory, name, common_name, issuer_name=None, purpose="clientAuth", is_issuer=False):
    """Returns the libpq options that present the certificate."""
    key_path, certificate_path = directory / f"{name}.key", directory / f"{name}.crt"
    issuer_options = (
        []
        if issuer_name is None
        else [
            "-CA",
            directory / f"{issuer_name}.crt",
            "-CAkey",
            directory / f"{issuer_name}.key",
            "-addext",
            f"basicConstraints=CA:{str(is_issuer).upper()}",
            "-addext",
            f"extendedKeyUsage={purpose}",
        ]
    )
    run_command(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-subj",
        f"/O=Bank/CN={common_name}",
        "-keyout",
        key_path,
        "-out",
        certificate_path,
        *issuer_options,
    )
    return {"sslcert": str(certificate_path), "sslkey": str(key_path), "sslmode": "require"}


@pytest.fixture(scope="module")
def node(start_module_group):
    group = start_module_group(node_count=1, tls_mode="optional")
    with group.connect() as connection:
        connection.execute(
            """CREATE ROLE staff; CREATE ROLE analysts IN ROLE staff; CREATE ROLE locked;
            CREATE USER reports PASSWORD 'secret' IN ROLE analysts; CREATE USER payments PASSWORD 'secret';
            CREATE USER "all" PASSWORD 'secret'; CREATE USER "a ""b"", #c" PASSWORD 'secret'"""
        )
    create_certificate(group.nodes[0].data_directory, "root", "root")
    change_settings(group.nodes[0], hba_file="pg_hba.conf", tls_client_ca_file="root.crt")
    return group.nodes[0]


def load_rules(node, text, **options):
    (node.data_directory / "pg_hba.conf").write_bytes(text.encode())
    return reload_node(node, **options)


def get_login_error(server, user, **options):
    try:
        server.connect(**{"user": user, "password": "secret", "sslmode": "disable", **options}).close()
    except psycopg.OperationalError as error:
        return str(error)
    return None


@pytest.mark.parametrize(
    "rules, user, sslmode, expected_error",
    [
        ("host all reports 127.0.0.2/32 scram-sha-256", "reports", "disable", NO_ENTRY),
        ("host all reports 127.0.0.0/31 scram-sha-256", "reports", "disable", None),
        ("host all reports 127.0.0.2/31 scram-sha-256", "reports", "disable", NO_ENTRY),
        ("host all reports 127.9.0.0 255.0.0.0 md5", "reports", "disable", None),
        ("host all reports 127.9.0.0 255.255.0.0 md5", "reports", "disable", NO_ENTRY),
        ("host all reports ::/0 md5", "reports", "disable", NO_ENTRY),
        ("host all reports 0.0.0.0/0 reject\nhost all all all md5", "reports", "disable", REJECTION),
        ("host all reports 0.0.0.0/0 reject\nhost all all all md5", "payments", "disable", None),
        ("hostssl all all all md5", "reports", "disable", NO_ENTRY),
        ("hostssl all all all md5", "reports", "require", None),
        ("hostnossl all all all md5", "reports", "require", NO_ENTRY),
        ("local all all peer\nhostgssenc all all all gss", "reports", "disable", NO_ENTRY),
        ("host other,replication,sameuser,samerole all all md5", "reports", "disable", NO_ENTRY),
        ("host other, tallydb all all md5", "reports", "disable", None),
        ("host all +staff all md5", "reports", "disable", None),
        ("host all +staff all md5", "payments", "disable", NO_ENTRY),
        ("host all +staff all md5", "tallydb", "disable", NO_ENTRY),
        ('host all "all" all md5', "reports", "disable", NO_ENTRY),
        ('host all "all" all md5', "all", "disable", None),
        ('host all "a ""b"", #c" all md5 # comment', 'a "b", #c', "disable", None),
        ("\ufeff# comment\r\n\r\nhost\tall \\\r\n reports all md5\r\n", "reports", "disable", None),
        ("host all all all trust", "locked", "disable", "not permitted to log in"),
        ("host all all all trust", "missing", "disable", "not permitted to log in"),
    ],
)
def test_first_matching_rule_decides(node, rules, user, sslmode, expected_error):
    load_rules(node, rules)
    error = get_login_error(node, user, sslmode=sslmode)
    assert error is None if expected_error is None else expected_error in (error or "")


def test_only_trust_omits_the_password(node):
    load_rules(node, "host all reports all trust\nhost all payments all scram-sha-256")
    assert get_login_error(node, "reports", password="wrong") is None
    assert "password authentication failed" in get_login_error(node, "payments", password="wrong")


@pytest.mark.parametrize(
    "line, expected_text",
    [
        ("host all all 10.0.0.0/33 md5", "CIDR mask"),
        ("host all all 10.0.0.1 md5", "invalid mask"),
        ("host all all db.example.com md5", "unsupported address"),
        ("host all all all", "ends before the authentication method"),
        ("host all all all ldap", "unsupported authentication method"),
        ("host all all all cert", "needs the type hostssl"),
        ("hostssl all all all cert map=staff", "unsupported option"),
        ("host all @staff all reject", "file reference"),
        ("host all /^app all reject", "regular expression"),
        ('host all "reports all reject', "quotation mark"),
        ("include other.conf", "unsupported connection type"),
    ],
)
def test_invalid_file_names_its_line_and_changes_nothing(node, line, expected_text):
    load_rules(node, "host all reports all md5")
    result = load_rules(node, f"# comment\nhost all all all trust\n{line}\n", check=False)
    assert result.returncode != 0 and "line 3" in result.stderr and expected_text in result.stderr
    assert get_login_error(node, "reports") is None
    assert NO_ENTRY in get_login_error(node, "payments")


def test_node_does_not_start_without_its_rules(start_group):
    group = start_group(node_count=1)
    group.stop()
    change_settings(group.nodes[0], hba_file="missing.conf")
    result = run_command(
        group.executable,
        "server",
        "--data-dir",
        group.nodes[0].data_directory,
        check=False,
        timeout_seconds=30,
    )
    assert result.returncode != 0 and "cannot load hba_file" in result.stderr


@pytest.mark.parametrize("maximum_version", ["TLSv1.2", "TLSv1.3"])
def test_client_certificate_must_have_the_root_and_the_name(node, maximum_version):
    directory = node.data_directory
    create_certificate(directory, "impostor", "root")
    valid_options = create_certificate(directory, "payments", "payments", "root")
    load_rules(node, "hostssl all payments all cert\nhostssl all reports all md5 clientcert=verify-ca")

    def get_error(user, options):
        return get_login_error(node, user, **options, ssl_max_protocol_version=maximum_version)

    with node.connect(
        user="payments", password="", ssl_max_protocol_version=maximum_version, **valid_options
    ) as connection:
        assert connection.execute(
            "SELECT ssl, version, client_dn, issuer_dn, client_serial > 0 FROM pg_stat_ssl "
            "WHERE pid = pg_backend_pid()"
        ).fetchall() == [(True, maximum_version, "/O=Bank/CN=payments", "/O=Bank/CN=root", True)]
    assert get_error("reports", valid_options) is None
    assert "password authentication failed" in get_error("reports", {**valid_options, "password": "wrong"})
    assert "requires a valid client certificate" in get_error("payments", {"sslmode": "require"})
    assert "common name differs" in get_error(
        "payments", create_certificate(directory, "other", "other", "root")
    )
    assert get_error("payments", create_certificate(directory, "forged", "payments", "impostor"))
    assert get_error("payments", create_certificate(directory, "self_signed", "payments"))
    assert get_error("payments", create_certificate(directory, "web", "payments", "root", "serverAuth"))


def create_revocation_list(directory, issuer_name, revoked_names=(), expiry_options=("-crldays", 1)):
    """Returns the list in PEM format."""
    (directory / "index.txt").write_text("")
    (directory / "ca.cnf").write_text("[ca]\ndefault_ca=ca\ndatabase=index.txt\ndefault_md=sha256\n")
    command = f"openssl ca -config ca.cnf -cert {issuer_name}.crt -keyfile {issuer_name}.key".split()
    for name in revoked_names:
        run_command(*command, "-revoke", f"{name}.crt", cwd=directory)
    return run_command(*command, "-gencrl", *expiry_options, cwd=directory).stdout


def test_revoked_certificate_is_refused(node):
    directory = node.data_directory
    revoked_options = create_certificate(directory, "revoked", "payments", "root")
    valid_options = create_certificate(directory, "valid", "payments", "root")
    (directory / "root.crl").write_text(create_revocation_list(directory, "root", ["revoked"]))
    load_rules(node, "hostssl all payments all cert")
    assert get_login_error(node, "payments", **revoked_options) is None
    change_settings(node, tls_client_crl_file="root.crl")
    reload_node(node)
    assert get_login_error(node, "payments", **revoked_options)
    assert get_login_error(node, "payments", **valid_options) is None
    wait_until(
        lambda: any(
            record["event"] == "login" and "certificate revoked" in record.get("error", "")
            for record in read_audit_records(node)
        ),
        "the refusal is audited",
    )


def test_each_issuer_needs_a_current_revocation_list(start_group):
    node = start_group(1, tls_mode="optional").nodes[0]
    directory = node.data_directory
    create_certificate(directory, "root", "root")
    create_certificate(directory, "branch", "branch", "root", is_issuer=True)
    options = create_certificate(directory, "client", "tallydb", "branch")
    (directory / "roots.crt").write_text(
        (directory / "root.crt").read_text() + (directory / "branch.crt").read_text()
    )
    change_settings(
        node, hba_file="pg_hba.conf", tls_client_ca_file="roots.crt", tls_client_crl_file="lists.crl"
    )

    def is_accepted(*revocation_lists):
        (directory / "lists.crl").write_text("".join(revocation_lists))
        load_rules(node, "hostssl all all all cert")
        return get_login_error(node, "tallydb", **options) is None

    root_list, branch_list = (create_revocation_list(directory, name) for name in ("root", "branch"))
    past_dates = ["-crl_lastupdate", "20200101000000Z", "-crl_nextupdate", "20200102000000Z"]
    assert {
        "current": is_accepted(root_list, branch_list),
        "missing": is_accepted(root_list),
        "expired": is_accepted(root_list, create_revocation_list(directory, "branch", [], past_dates)),
        "revoked issuer": is_accepted(create_revocation_list(directory, "root", ["branch"]), branch_list),
    } == {"current": True, "missing": False, "expired": False, "revoked issuer": False}


@pytest.mark.parametrize("proxy_sslmode, is_accepted", [("require", True), ("disable", False)])
def test_rules_apply_to_the_connection_of_a_proxy(node, proxy_sslmode, is_accepted):
    load_rules(node, "hostssl all reports all md5")
    with ProxyProcess(node.group, f"--sslmode={proxy_sslmode}") as proxy:
        assert (get_login_error(proxy, "reports", target_session_attrs="any") is None) == is_accepted
        assert NO_ENTRY in get_login_error(proxy, "payments", target_session_attrs="any")


def test_tls_details_of_other_roles_are_hidden(node):
    load_rules(node, "host all all all md5")
    with node.connect(sslmode="require") as administrator, node.connect(
        user="reports", password="secret"
    ) as reader:
        statement = f"SELECT count(*) FROM pg_stat_ssl WHERE pid = {administrator.info.backend_pid} AND ssl"
        assert (query_value(administrator, statement), query_value(reader, statement)) == (1, 0)
