import socket
from contextlib import ExitStack

import pytest

from fedauc.simulation.cluster.local_cluster import reserve_port
from fedauc.simulation.network.peer_network import HOST
from fedauc.transport.listener import bind_socket


@pytest.mark.parametrize("reuse_port", [False, True])
def test_reserved_port_stays_bound_while_its_replica_restarts(reuse_port):
    with ExitStack() as stack:
        port = reserve_port(stack)
        for _ in range(2):
            with bind_socket(HOST, port, reuse_port) as listener:
                socket.create_connection((HOST, port)).close()
                listener.accept()[0].close()
            with socket.socket() as other, pytest.raises(OSError, match="in use"):
                other.bind((HOST, port))
