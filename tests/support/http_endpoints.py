"""Clients of a node's health and metrics endpoints."""

import http.client

from support.replica_group import HOST

HTTP_PORT_OFFSET = 20


def fetch_page(node, path):
    """Returns the status code and the body."""
    connection = http.client.HTTPConnection(HOST, node.sql_port + HTTP_PORT_OFFSET, timeout=30)
    connection.request("GET", path)
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def fetch_metrics(node):
    lines = fetch_page(node, "/metrics")[1].splitlines()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}
