"""The process from which workers fork, so that they share its memory and start in milliseconds.

- It is reached through an inherited socket pair. The fork server of `multiprocessing` needs a
  socket file, which temporary-file cleaning deletes, and cannot be replaced if it stops responding.
- A request carries the replica's configuration, so editing the file affects no running replica.
  It also carries the credentials in use, because those on disk may be unusable during a renewal,
  and the generation that the worker serves.
- This module imports nothing large. The server can thus start before the replica's own imports,
  and both processes import at the same time.
"""

import errno
import importlib
import os
import pickle
import signal
import socket
import struct
import subprocess
import sys
import traceback
from contextlib import suppress

from fedauc.coordinator.workers import child_failures
from fedauc.deployment.config import ReplicaConfig, ServerConfig
from fedauc.errors import describe_exit
from fedauc.replication.contract.generation import Generation
from fedauc.transport.link import create_link_memory

PID = struct.Struct("<Q")  # The first bytes on a worker's channel.
_MAX_REQUEST_BYTES = 1 << 20
# A worker waits for this signal, which follows `PID`. The timeout covers a server that has ended.
_START_SIGNAL, _START_TIMEOUT_SECONDS = signal.SIGUSR1, 60
# With fewer workers, a machine is too small for jobs that repay the time and memory of Numba.
MIN_COMPILING_WORKER_COUNT = 3


class ForkServer:
    """The server exits when this process does."""

    def __init__(self, config: ServerConfig) -> None:
        self.link_descriptor = create_link_memory()  # Shared by all processes of this machine.
        self._config, self._encoded_config = config, pickle.dumps(config)
        modules = config.allowed_modules if isinstance(config, ReplicaConfig) else []
        self._modules = [name.partition(":")[0] for name in modules]
        self.failures = child_failures.ChildFailures()
        self._start_process()

    def request_worker(self, generation: Generation | None = None) -> socket.socket:
        """Return the new worker's channel. Raises `OSError` if the server has exited."""
        pem_files = self._config.credentials.get_pem_files()
        request = pickle.dumps((self._encoded_config, pem_files, generation))
        replica_socket, worker_socket = socket.socketpair()
        with replica_socket, worker_socket:
            socket.send_fds(self._socket, [request], [worker_socket.fileno(), self.link_descriptor])
            replica_socket.setblocking(False)
            return replica_socket.dup()

    def describe_failure(self, process: "subprocess.Popen[bytes]") -> str:
        """Return why `process`, the current or an earlier server, has not answered a request."""
        exit_code = process.poll()
        default = "did not answer" if exit_code is None else describe_exit(exit_code)
        return self.failures.find_cause(process.pid) or f"the fork server {default}"

    def replace_process(self) -> None:
        """Running workers are unaffected. The channels of unanswered requests are closed."""
        self._socket.close()
        self.process.kill()
        self._start_process()

    def _start_process(self) -> None:
        self._socket, server_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket.setblocking(False)
        arguments = __name__, str(self._config.get_worker_count()), *self._modules
        descriptor = self.failures.child_descriptor
        variables = {
            "PYTHONPATH": os.pathsep.join(sys.path),
            child_failures.DESCRIPTOR_VARIABLE: str(descriptor),
        }
        with server_socket:
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-c", child_failures.BOOTSTRAP_CODE, *arguments],
                stdin=server_socket.fileno(),
                env=os.environ | variables,
                pass_fds=[descriptor],
            )


def main(arguments: list[str]) -> None:
    worker_count, modules = int(arguments[0]), arguments[1:]
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    run_worker = importlib.import_module("fedauc.coordinator.workers.worker").run_worker
    if worker_count >= MIN_COMPILING_WORKER_COUNT:
        importlib.import_module("fedauc.masking.shares").load_compiled_reducer()
    for module in modules:
        importlib.import_module(module)
    signal.signal(signal.SIGCHLD, child_failures.report_exited_children)
    signal.pthread_sigmask(signal.SIG_BLOCK, [_START_SIGNAL])
    requests = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
    while True:
        request, descriptors, flags, _ = socket.recv_fds(requests, _MAX_REQUEST_BYTES, 2)
        if flags & socket.MSG_CTRUNC:
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        if not descriptors:
            return
        with socket.socket(fileno=descriptors[0]) as channel_socket:
            # The server names the worker, so that even one that ends at once has a known cause.
            if (pid := os.fork()) == 0:
                try:
                    requests.close()
                    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                    signal.sigtimedwait([_START_SIGNAL], _START_TIMEOUT_SECONDS)
                    signal.pthread_sigmask(signal.SIG_UNBLOCK, [_START_SIGNAL])
                    encoded_config, pem_files, generation = pickle.loads(request)
                    config = pickle.loads(encoded_config)
                    config.credentials.set_previous_files(pem_files)
                    run_worker(config, generation, channel_socket, descriptors[1])
                except BrokenPipeError:
                    pass  # The generation that requested this worker has ended.
                except Exception as error:
                    child_failures.report_exception(error)
                    traceback.print_exc()
                finally:
                    os._exit(1)
            with suppress(ConnectionError):
                channel_socket.sendall(PID.pack(pid))
            with suppress(ProcessLookupError):
                os.kill(pid, _START_SIGNAL)
        os.close(descriptors[1])
