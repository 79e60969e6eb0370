"""The quotes, dates and codes of writers such as Spark and SAS."""

import pytest

from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from tests.data.support import create_table, fit_holdout, get_feature, replace_column


@pytest.mark.parametrize(
    "template",
    [
        "0{}MAR2026",
        "0{}Mar26",
        "0{}MAR2026:10:00:00",
        "Sunday, March {}, 2026",
        "Sun 0{}/03/2026",
        "2026-Mar-0{}",
        "2026030{}T101500",
    ],
)
def test_date_text_is_not_a_feature(tmp_path, template):
    dates = [template.format(1 + index % 7) for index in range(300)]
    spec = fit_holdout(tmp_path, replace_column(create_table(), "booking", dates)).spec
    assert spec.ignored_columns == {"booking": "timestamp"}


def test_letters_beside_other_integers_are_codes(tmp_path):
    spec = fit_holdout(tmp_path, replace_column(create_table(), "match", list("YN012") * 60)).spec
    assert set(getattr(get_feature(spec, "match"), "categories", ())) == set("YN012")


@pytest.mark.parametrize(
    "template", ["Mon 0{}:00", "sunrise 0{}:00", "Early, {}:30", "Monitor 1-{}-24"]
)
def test_word_before_a_time_is_a_category(tmp_path, template):
    values = [template.format(1 + index % 4) for index in range(300)]
    spec = fit_holdout(tmp_path, replace_column(create_table(), "slot", values)).spec
    assert not spec.ignored_columns


def test_integers_with_points_for_missing_values_are_refused(tmp_path):
    cells = [*range(40), "."] * 6
    lines = (f"{cell},{index % 7 == 0}\n" for index, cell in enumerate(cells))
    (path := tmp_path / "rows.csv").write_text("count,label\n" + "".join(lines))
    with pytest.raises(DataError, match=r"row 42, column 'count'.*missing value as an empty cell"):
        read_holdout(path, "label", FeatureSettings())
    assert read_holdout(path, "label", FeatureSettings(categorical=("count",))).spec.features


@pytest.mark.parametrize("value_count", [2, 10, 100])
def test_text_cell_in_an_inherited_numeric_column_is_refused(tmp_path, value_count):
    lines = [f"{index % value_count},{index % 7 == 0}\n" for index in range(600)]
    (path := tmp_path / "rows.csv").write_text("count,label\n" + "".join(lines))
    parent = read_holdout(path, "label", FeatureSettings()).spec
    path.write_text(path.read_text() + "#VALUE!,False\n")
    with pytest.raises(DataError, match=r"row 602, column 'count'.*warm start"):
        read_holdout(path, "label", FeatureSettings(), parent_spec=parent)
