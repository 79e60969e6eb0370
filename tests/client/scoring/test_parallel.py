import os
import signal
from multiprocessing.connection import Connection

import pytest

from fedauc.client.scoring.parallel import map_on_processes
from fedauc.data.errors import DataError
from fedauc.errors import FedaucError


def test_processes_return_results_in_input_order():
    results = list(map_on_processes(lambda item: (item**2, os.getpid()), range(50), 3))
    assert [(item, square) for item, (square, _) in results] == [(i, i**2) for i in range(50)]
    assert os.getpid() not in {process_id for _, (_, process_id) in results}


def test_error_of_a_process_keeps_its_type_and_position():
    def refuse_row(row_number):
        raise DataError("not a number", "rows.csv", row=row_number, column="amount")

    with pytest.raises(DataError, match=r"^rows\.csv, row 1, column 'amount': not a number$"):
        list(map_on_processes(refuse_row, range(1, 50), 3))


@pytest.mark.parametrize("is_sending", [False, True])
def test_killed_process_is_an_error(is_sending):
    def kill_process(connection=None, data=b""):
        if connection:
            os.write(connection.fileno(), data[:-1])
        os.kill(os.getpid(), signal.SIGKILL)

    def process_item(item):
        if item == 20 and is_sending:
            Connection._send = kill_process
        elif item == 20:
            kill_process()

    with pytest.raises(Exception, match="a worker process was ended by signal 9") as caught:
        list(map_on_processes(process_item, range(50), 3))
    assert caught.type is FedaucError
