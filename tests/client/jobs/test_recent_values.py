"""What only the newest rows have is found, and what merely varies by day or by order is not."""

import numpy as np
import pytest

from fedauc.client.jobs.recent_values import list_recent_findings
from fedauc.data.encoding.rows import compute_row_hashes
from fedauc.rounds.policy.model_comparison import NEW_CATEGORY, RECENT_COLUMN, RECENT_VALUE
from testing.split_tables import FIRST_DAY, create_window, read_table, set_column

DAY_COUNT, DAILY_ROW_COUNT = 14, 500
TABLE = create_window(0, DAY_COUNT, DAILY_ROW_COUNT)
DAYS = np.arange(len(TABLE)) // DAILY_ROW_COUNT
SPLITS = {"day": {}, "card": {"split_column": "card_id"}}


def list_findings(directory, values, has_timestamp=True, promoted_values=None, **settings):
    """Return the held-out table, its findings, and the shuffled order of its rows."""

    def read_rows(table, **options):
        table = table if has_timestamp else table.drop_columns("event_time")
        return read_table(directory, table.take(order), **settings, **options)

    order, promoted = np.random.default_rng(0).permutation(len(TABLE)), None
    if promoted_values is not None:
        promoted = read_rows(set_column(TABLE, "app", promoted_values)).spec
    holdout = read_rows(set_column(TABLE, "app", values), promoted_spec=promoted)
    return holdout, list_recent_findings(holdout, promoted), order


def draw_releases(seed, new_shares, names=("v7", "v8", "v9-ios", "v9-web")):
    """`new_shares` are those of the last two names, on the newest days."""
    generator = np.random.default_rng(seed)
    is_new = generator.random(len(DAYS)) < np.r_[np.zeros(DAY_COUNT), new_shares][-DAY_COUNT:][DAYS]
    return np.take(names, generator.integers(2, size=len(DAYS)) + 2 * is_new), is_new


@pytest.mark.parametrize("split", SPLITS)
@pytest.mark.parametrize("names", [("v7", "v8", "v9-ios", "v9-web"), (7.1, 8.2, 9.1, 9.2)])
@pytest.mark.parametrize("new_shares", [[1], [0.5], [0.1, 0.4, 0.5, 0.45, 0.9], [0.8] * 8, [1] * 9])
def test_values_of_the_newest_days_are_found(tmp_path, split, names, new_shares):
    values, is_new = draw_releases(len(new_shares), new_shares, names)
    holdout, (finding,), order = list_findings(tmp_path, values, **SPLITS[split])
    assert (finding.kind, finding.column, finding.is_fault) == (RECENT_VALUE, "app", False)
    block = holdout.features[:, : holdout.spec.features[0].width]
    is_listed = np.isin(compute_row_hashes(block), np.uint64(finding.value_hashes))
    assert (is_listed == is_new[order]).all()


def test_newest_release_is_measured_without_the_one_before_it(tmp_path):
    values = np.where(DAYS < 6, "v7", "v8")
    values[(DAYS >= 6) & (np.arange(len(DAYS)) % 2 == 0)] = "v7"
    values[(DAYS == DAY_COUNT - 1) & (values == "v7")] = "v9"
    _, (finding,), _ = list_findings(tmp_path, values)
    assert len(finding.value_hashes) == 1


@pytest.mark.parametrize("split", SPLITS)
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "draw_values",
    [
        lambda generator: np.char.mod("day %d", DAYS % 7),
        lambda generator: DAYS % 7 >= 5,
        lambda generator: generator.integers(200, size=len(DAYS)),
        lambda generator: np.char.mod("shop %d", generator.integers(60, size=len(DAYS))),
    ],
    ids=["weekday", "weekend", "count", "shop"],
)
def test_periodic_and_steady_values_are_not_recent(tmp_path, split, seed, draw_values):
    values = draw_values(np.random.default_rng(seed))
    assert not list_findings(tmp_path, values, **SPLITS[split])[1]


@pytest.mark.parametrize("split", SPLITS)
@pytest.mark.parametrize("end_hour", [6, 8, 11, 14])
@pytest.mark.parametrize("release_day_count", [0, 1, 4])
def test_hours_of_an_incomplete_day_are_not_recent(tmp_path, split, end_hour, release_day_count):
    table = create_window(0, 10, 1500)
    hours = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "h")
    table = set_column(table, "hour", hours % 24)
    table = set_column(table, "app", np.where(hours // 24 >= 10 - release_day_count, "v9", "v8"))
    holdout = read_table(tmp_path, table.filter(hours < 9 * 24 + end_hour), **SPLITS[split])
    columns = [item.column for item in list_recent_findings(holdout, None)]
    assert columns == ["app"] * bool(release_day_count)


@pytest.mark.parametrize("split", SPLITS)
@pytest.mark.parametrize("new_day_count", [1, 3, 6])
def test_column_of_an_incomplete_days_hours_is_not_recent(tmp_path, split, new_day_count):
    table = create_window(0, 10, 1500)
    hours = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "h")
    for name, has_value in ("night", hours % 24 < 7), ("new", hours // 24 >= 10 - new_day_count):
        table = set_column(table, name, np.where(has_value, table["x0"], np.nan))
    holdout = read_table(tmp_path, table.filter(hours < 9 * 24 + 7), **SPLITS[split])
    assert [item.column for item in list_recent_findings(holdout, None)] == ["new"]


@pytest.mark.parametrize("day_count", [8, 9, 12, 30])
@pytest.mark.parametrize(("start_hour", "end_hour"), [(7, 7), (13, 4), (20, 11)])
def test_window_between_two_incomplete_days_has_no_recent_values(
    tmp_path, day_count, start_hour, end_hour
):
    table = create_window(0, day_count, 15_000 // day_count)
    hours = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "h")
    table = set_column(table, "hour", hours % 24)
    table = set_column(table, "is_weekend", (hours // 24 + start_hour) % 7 >= 5)
    table = table.filter((hours >= start_hour) & (hours < (day_count - 1) * 24 + end_hour))
    assert not list_recent_findings(read_table(tmp_path, table), None)


@pytest.mark.parametrize("future_row_count", [1, 100])
def test_future_rows_do_not_make_an_incomplete_day_complete(tmp_path, future_row_count):
    table = create_window(0, 11, 1500)
    hours = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "h")
    table = set_column(table, "hour", hours % 24)
    table = set_column(table, "night", np.where(hours % 24 < 7, table["x0"], np.nan))
    future_rows = np.flatnonzero((hours >= 10 * 24) & (table["label"].to_numpy() == 0))
    table = table.take(np.r_[np.flatnonzero(hours < 9 * 24 + 7), future_rows[:future_row_count]])
    assert not list_recent_findings(read_table(tmp_path, table), None)


@pytest.mark.parametrize("incomplete_day_count", [2, 3])
@pytest.mark.parametrize("end_hour", [4, 7, 11])
@pytest.mark.parametrize("release_day_count", [0, 2, 5])
def test_hours_of_several_incomplete_days_are_not_recent(
    tmp_path, incomplete_day_count, end_hour, release_day_count
):
    day_count = 9 + incomplete_day_count
    table = create_window(0, day_count, 1500)
    hours = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "h")
    is_released = hours // 24 >= day_count - release_day_count
    table = set_column(table, "hour", hours % 24)
    table = set_column(table, "night", np.where(hours % 24 < 7, table["x0"], np.nan))
    table = set_column(table, "app", np.where(is_released, "v9", "v8"))
    holdout = read_table(tmp_path, table.filter((hours < 9 * 24) | (hours % 24 < end_hour)))
    columns = [item.column for item in list_recent_findings(holdout, None)]
    assert columns == ["app"] * bool(release_day_count)


@pytest.mark.parametrize("first_day_count", [12, 30])
@pytest.mark.parametrize("end_hour", [7, 24])
@pytest.mark.parametrize("release_day_count", [0, 2, 4])
def test_first_day_with_most_rows_hides_no_release(
    tmp_path, first_day_count, end_hour, release_day_count
):
    """The rows of `first_day_count` days have one date, as after an initial load."""
    table = create_window(0, first_day_count + 10, 500)
    hours = (table["event_time"].to_numpy() - FIRST_DAY) // np.timedelta64(1, "h")
    days = np.maximum(hours // 24 - first_day_count + 1, 0)
    times = FIRST_DAY + (24 * days + hours % 24).astype("timedelta64[h]")
    table = set_column(table, "event_time", times.astype("datetime64[ms]"))
    table = set_column(table, "hour", hours % 24)
    table = set_column(table, "app", np.where(days > 10 - release_day_count, "v9", "v8"))
    holdout = read_table(tmp_path, table.filter((days < 10) | (hours % 24 < end_hour)))
    columns = [item.column for item in list_recent_findings(holdout, None)]
    assert columns == ["app"] * bool(release_day_count)


def test_steady_column_is_not_recent_if_all_rows_are_among_the_newest(tmp_path):
    table = create_window(0, 2, 2000)[:2100]
    table = set_column(table, "rare", np.where(np.arange(2100) % 2, table["x0"], np.nan))
    assert not list_recent_findings(read_table(tmp_path, table, split_column="card_id"), None)


def test_release_is_found_if_the_table_ends_with_a_weekend_of_fewer_rows(tmp_path):
    table = set_column(create_window(0, 14, 1000), "app", np.repeat(["v8", "v9"], [9000, 5000]))
    table = table.take(np.r_[:12_000, 12_000:14_000:2])
    findings = list_recent_findings(read_table(tmp_path, table), None)
    assert [item.column for item in findings] == ["app"]


@pytest.mark.parametrize("split", SPLITS)
@pytest.mark.parametrize("has_event_time", [False, True])
def test_values_of_new_accounts_are_not_recent(tmp_path, split, has_event_time):
    table = create_window(0, 1, 5000)
    ages = np.random.default_rng(0).integers(2000, size=len(table))
    table = set_column(table, "account_open_date", FIRST_DAY - ages * 86_400)
    table = set_column(table, "is_new_account", ages < 200)
    table = table if has_event_time else table.drop_columns("event_time")
    assert not list_recent_findings(read_table(tmp_path, table, **SPLITS[split]), None)


def test_weekday_of_a_short_table_is_not_recent(tmp_path):
    table = set_column(TABLE, "weekday", np.char.mod("day %d", DAYS))[: 7 * DAILY_ROW_COUNT]
    holdout = read_table(tmp_path, table)
    assert not list_recent_findings(holdout, holdout.spec)


@pytest.mark.parametrize("is_known", [False, True])
def test_category_that_the_promoted_model_lacks_is_recent_without_a_timestamp(tmp_path, is_known):
    values, promoted_values = draw_releases(0, [1])[0], draw_releases(1, [is_known])[0]
    findings = list_findings(tmp_path, values, False, promoted_values)[1]
    assert [(item.kind, len(item.value_hashes)) for item in findings] == [(NEW_CATEGORY, 2)] * (
        not is_known
    )


@pytest.mark.parametrize("split", SPLITS)
@pytest.mark.parametrize(("day_count", "new_day_count"), [(2, 1), (7, 1), (7, 3), (7, 6), (7, 7)])
def test_new_category_is_not_recent_once_all_days_have_it(
    tmp_path, split, day_count, new_day_count
):
    """The promoted model lacks it until a job is promoted."""
    table = TABLE[-day_count * DAILY_ROW_COUNT :]
    earlier, values = (draw_releases(0, [0.5] * n)[0][-len(table) :] for n in (0, new_day_count))
    promoted = read_table(tmp_path, set_column(table, "app", earlier), **SPLITS[split]).spec
    table = set_column(table, "app", values)
    holdout = read_table(tmp_path, table, promoted_spec=promoted, **SPLITS[split])
    kinds = [item.kind for item in list_recent_findings(holdout, promoted)]
    assert kinds == [NEW_CATEGORY] * (new_day_count < day_count)


@pytest.mark.parametrize("value_count", [2, 30, 500])
def test_steady_text_column_has_no_new_category(tmp_path, value_count):
    """With 500 values, none is frequent enough to be a listed category."""
    shops = np.char.mod("shop %d", np.random.default_rng(0).integers(value_count, size=len(DAYS)))
    holdout, findings, _ = list_findings(tmp_path, shops, False, shops)
    assert bool(holdout.spec.features[0].categories) == (value_count < 500)
    assert findings == []


@pytest.mark.parametrize("has_timestamp", [False, True])
@pytest.mark.parametrize("is_new", [False, True])
def test_new_required_column_is_found_without_a_split_by_day(tmp_path, has_timestamp, is_new):
    values = np.random.default_rng(0).normal(size=len(DAYS))
    values[DAYS < DAY_COUNT - 1 if is_new else values < 1] = np.nan
    promoted_values = values * np.nan if is_new else values
    findings = list_findings(tmp_path, values, has_timestamp, promoted_values, **SPLITS["card"])[1]
    assert [(item.kind, item.column) for item in findings] == [(RECENT_COLUMN, "app")] * is_new
