"""The client interface of ReplicaGroup, for a group that runs on other machines."""

import functools
import os
import shlex

import psycopg

from support.replica_group import query_value
from support.waiting import wait_until

# Without these, a client waits for hours for a machine that has lost power.
TIMEOUT_OPTIONS = {"connect_timeout": 3, "keepalives_idle": 2, "keepalives_interval": 1,
                   "tcp_user_timeout": 5000}


class RemoteNode:
    def __init__(self, group, host, port):
        self._name = f"{group}@{host}"
        self._options = {**group.get_connection_options(), **TIMEOUT_OPTIONS, "host": host, "port": port,
                         "target_session_attrs": "any", "autocommit": True}

    def __repr__(self):
        return self._name

    def connect(self, **options):
        return psycopg.connect(**{**self._options, **options})


class RemoteGroup:
    """The nodes of a `<group>.env` file."""

    def __init__(self, environment_path):
        self._name = environment_path.stem
        words = shlex.split(environment_path.read_text(), comments=True)
        self._variables = dict(word.split("=", 1) for word in words if word != "export")

    def __repr__(self):
        return self._name

    @functools.cached_property
    def nodes(self):
        addresses = zip(self._variables["PGHOST"].split(","), self._variables["PGPORT"].split(","))
        return [RemoteNode(self, host, port) for host, port in addresses]

    @property
    def full_nodes(self):
        return self.nodes

    def get_environment(self):
        return {**os.environ, **self._variables}

    def get_connection_options(self):
        keywords = {"host": "PGHOST", "port": "PGPORT", "user": "PGUSER", "password": "PGPASSWORD",
                    "target_session_attrs": "PGTARGETSESSIONATTRS"}
        return {keyword: self._variables[name] for keyword, name in keywords.items()}

    def connect(self, **options):
        """Waits for a primary, and connects to it."""
        options = {**self.get_connection_options(), **TIMEOUT_OPTIONS, "autocommit": True, **options}
        return wait_until(lambda: psycopg.connect(**options), f"{self} accepts a connection",
                          ignored_errors=psycopg.OperationalError)

    def wait_for_replicas(self, timeout_seconds=300):
        """Waits until every node has applied what the primary has applied at the time of the call."""
        def get_applied_index(server):
            with server.connect() as connection:
                return query_value(connection, "SELECT tallydb_applied_index()")

        primary_index = get_applied_index(self)
        for node in self.nodes:
            wait_until(lambda: get_applied_index(node) >= primary_index, f"{node} has index {primary_index}",
                       timeout_seconds, psycopg.OperationalError)
