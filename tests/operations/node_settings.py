"""The configuration file and the certificate of a test node."""

import json
import time
import tomllib

from support.commands import run_command, run_tallydb
from support.http_endpoints import fetch_metrics
from support.replica_group import HOST

EXPIRY_METRIC = 'tallydb_certificate_expiry_timestamp_seconds{chain_index="0"}'


def read_settings(data_directory):
    return tomllib.loads((data_directory / "tallydb.toml").read_text())


def change_settings(node, **settings):
    settings = {**read_settings(node.data_directory), **settings}
    (node.data_directory / "tallydb.toml").write_text(
        "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))


def reload_node(node, **options):
    return run_tallydb("reload", "--data-dir", node.data_directory, **options)


def create_certificate(directory, day_count):
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                "-subj", "/CN=test", "-addext", f"subjectAltName=IP:{HOST}", "-days", day_count,
                "-keyout", directory / "tls.key", "-out", directory / "tls.crt")
    return directory / "tls.crt"


def get_certificate_day_count(node):
    return round((fetch_metrics(node)[EXPIRY_METRIC] - time.time()) / 86400)
