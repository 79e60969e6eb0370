import pyarrow.csv

from tests.member.support import WindowBank


def test_truncated_csv_file_is_reported_but_a_new_empty_one_is_not(tmp_path):
    bank = WindowBank(tmp_path)
    pyarrow.csv.write_csv(bank.draw_table(), path := bank.paths[-1].with_name("more.csv"))
    assert bank.run_job() == {}
    path.with_name("none.csv").touch()
    assert bank.run_day() == {}
    path.write_text("")
    assert bank.run_day() == {"volume": False}
