"""`synth` replaces only its own output, and only by a complete one."""

from dataclasses import replace

import pytest

from fedauc.data.errors import DataError
from fedauc.data.synthetic import writing
from fedauc.data.synthetic.days import write_days
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium

SETTINGS = SyntheticSettings(
    member_count=4, row_count=400, fraud_rate=0.25, holdout_row_counts=(10, 30)
)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("[!.]*") if path.is_file()}


@pytest.mark.parametrize(
    "name",
    [
        "holdout.parquet",
        "holdout.csv",
        "holdout/part-0.parquet",
        "consortium.json",
        "members/member_0001.parquet",
        "members/member_0900.parquet",
        "members/bank/day-1.csv",
    ],
)
def test_file_that_a_user_wrote_after_synth_is_not_replaced(tmp_path, name):
    write_consortium(tmp_path, SETTINGS)
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("real data")
    expected = read_files(tmp_path)
    with pytest.raises(DataError, match=name):
        write_consortium(tmp_path, replace(SETTINGS, seed=1))
    assert read_files(tmp_path) == expected


def write_with_test_table(directory):
    with writing.stage_directory(directory, writing.TEST_TABLE_NAME) as staging_directory:
        writing._write_files(staging_directory, SETTINGS)
        (staging_directory / writing.TEST_TABLE_NAME).write_text("rows")


LAYOUTS = {
    "plain": lambda directory: write_consortium(directory, SETTINGS),
    "test table": write_with_test_table,
    "one day": lambda directory: write_days(directory, replace(SETTINGS, preset="cards"), 1),
    "two days": lambda directory: write_days(directory, replace(SETTINGS, preset="cards"), 2),
}


@pytest.mark.parametrize("last_name", LAYOUTS)
@pytest.mark.parametrize("first_name", LAYOUTS)
def test_run_leaves_nothing_of_an_earlier_layout(tmp_path, first_name, last_name):
    listings = []
    for directory_name, names in ("new", [last_name]), ("reused", [first_name, last_name]):
        (directory := tmp_path / directory_name).mkdir()
        (directory / "notes.txt").write_text("kept")
        for name in names:
            LAYOUTS[name](directory)
        listings.append({path.relative_to(directory) for path in directory.rglob("*")})
    assert listings[0] == listings[1]


def test_users_file_in_a_later_day_keeps_the_earlier_days(tmp_path):
    settings = replace(SETTINGS, preset="cards")
    write_days(tmp_path, settings, 1)
    (tmp_path / "day_02").mkdir()
    (tmp_path / "day_02/holdout.parquet").write_text("real data")
    expected = read_files(tmp_path)
    with pytest.raises(DataError, match="synth did not write"):
        write_days(tmp_path, replace(settings, seed=1), 2)
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize("has_earlier_output", [False, True])
def test_interrupted_run_changes_no_file(tmp_path, monkeypatch, has_earlier_output):
    if has_earlier_output:
        write_consortium(tmp_path, replace(SETTINGS, member_count=5))
    expected, write_chunks = read_files(tmp_path), writing.write_chunks

    def write_or_interrupt(path, chunks):
        if path.stem == "member_0002":
            raise KeyboardInterrupt
        write_chunks(path, chunks)

    monkeypatch.setattr(writing, "write_chunks", write_or_interrupt)
    with pytest.raises(KeyboardInterrupt):
        write_consortium(tmp_path, SETTINGS)
    assert read_files(tmp_path) == expected
    monkeypatch.undo()
    write_consortium(tmp_path, SETTINGS)
    assert len(list(tmp_path.glob("members/*"))) == SETTINGS.member_count
