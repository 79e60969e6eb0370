"""After a member's first job, an entry that consent.toml lacks allows nothing."""

import pytest

from fedauc.api import extend_consent
from fedauc.member.consent import CONSENT_FILE, ConsentError, load_consent
from testing.window_bank import WindowBank


def is_accepted(bank, label="label"):
    try:
        bank.run_job(label)
    except ConsentError:
        return False
    return True


@pytest.fixture
def bank(tmp_path):
    labels = "chargeback", "is_pep"
    return WindowBank(tmp_path, day_count=1, change=lambda c: dict.fromkeys(labels, c["label"]))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("line_count", [None, 0, 1, 2, 3])
def test_deleted_or_truncated_file_allows_no_column(bank, line_count, is_restarted):
    bank.run_job()
    path = bank.directory / CONSENT_FILE
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:line_count]))
    if line_count is None:
        path.unlink()
    if is_restarted:
        bank.restart()
    assert not is_accepted(bank)
    extend_consent(bank.directory, label="label", columns=bank.spec.column_names)
    assert is_accepted(bank) and not is_accepted(bank, "is_pep")


def test_empty_file_allows_no_first_job(bank):
    (bank.directory / CONSENT_FILE).touch()
    assert not is_accepted(bank)


def test_removed_label_leaves_only_the_other_labels(bank):
    bank.run_job()
    extend_consent(bank.directory, label="chargeback")
    path = bank.directory / CONSENT_FILE
    path.write_text(path.read_text().replace('label = "label"\n', ""))
    labels = "is_pep", "chargeback", "label", "is_pep"
    assert [is_accepted(bank, label) for label in labels] == [False, True, False, False]


def test_symlink_stays_in_force_after_a_write(bank):
    target_path = bank.directory / "managed.toml"
    target_path.write_text('label = "label"')
    (bank.directory / CONSENT_FILE).symlink_to(target_path)
    bank.run_job()
    target_path.write_text('label = "label"\ncolumns = ["amount"]')
    assert load_consent(bank.directory).columns == ["amount"]
