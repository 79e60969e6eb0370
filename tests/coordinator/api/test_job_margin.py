import asyncio

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.factory import select_default_settings
from fedauc.algorithms.model import ModelSettings
from fedauc.coordinator.api.job_reports import JobReports
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.protocol.job import JobSpec
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import LabelledRows, encode_holdout
from tests.rounds.harness import System, generate_rows
from tests.training.support import Job, create_consortium


@pytest.fixture(scope="module")
def get_margin_text():
    """Return the report's sentence for a job with other settings, fields or reference rows."""
    system = System()
    system.start_job()
    system.send_updates()

    async def get_text(settings, row_count, fields):
        reports = JobReports(system.coordinator)
        reader, spec = await reports.read_new_entries(1), JobSpec(**settings)
        fields |= {"settings": msgspec.to_builtins(spec), "model_settings": spec.model}
        reader.description = replace(reader.description, **fields)
        reader.reference_fraud_row_count = row_count
        return (await reports.get_report(1)).margin

    return lambda settings, row_count=5000, **fields: asyncio.run(
        get_text(settings, row_count, fields)
    )


def test_margin_depends_on_the_reference_size(get_margin_text):
    assert "is 0.014 AUC" in get_margin_text({})
    assert "is 0.015 AUC" in get_margin_text({"positive_batch_rows": 24_000, "seed": 3}, 1000)
    assert "no margin" in get_margin_text({}, 20)


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"screening": ScreeningSettings(enabled=False)}, "screening is disabled"),
        *(
            ({"screening": ScreeningSettings(**{name: False})}, f"disables {name}")
            for name in ScreeningSettings.__struct_fields__[1:]
        ),
        ({"positive_batch_rows": 23_999}, "positive_batch_rows"),
        ({"negative_batch_rows": 6000}, "negative_batch_rows"),
        ({"sum_noise": 2}, "sum_noise"),
        ({"learning_rate": 1}, "learning_rate"),
        ({"regularization": 0}, "regularization"),
        ({"model": ModelSettings(unit_count=128)}, "[model]"),
        ({"model": ModelSettings(hidden_sizes=(8,))}, "[model]"),
        ({"model": ModelSettings(module="not_installed:create")}, "[model]"),
    ],
)
def test_no_margin_is_stated_for_an_unmeasured_setting(get_margin_text, settings, cause):
    text = get_margin_text(settings)
    assert text.startswith("No margin applies")
    assert cause in text


@pytest.mark.parametrize("row_count", [250, 1000, 5000])
def test_every_stated_margin_names_what_it_does_not_cover(get_margin_text, row_count):
    text = get_margin_text({}, row_count)
    assert all(item in text for item in ("not proven", "exceed", "backdoor"))


@pytest.mark.parametrize("constant_input_count", [0, 1])
def test_no_margin_is_stated_if_members_use_an_input_that_the_reference_lacks(constant_input_count):
    features = np.concatenate([generate_rows(20, 300, 1), generate_rows(21, 1000, 0)])
    features[:, :constant_input_count] = 0
    reference = LabelledRows(features, np.arange(1300) < 300, np.random.PCG64(0).random_raw(1300))
    chunks, _ = encode_holdout(reference.select_rows(np.zeros(1300, np.bool_)), reference)
    system = System(row_counts=((500, 2000),) * 6)
    system.start_job(reference_chunks=chunks, rounds=6)
    for _ in range(6):
        system.send_updates()
    text = asyncio.run(JobReports(system.coordinator).get_report(1)).margin
    assert ("three quarters of the members" in text) == bool(constant_input_count)


def test_no_margin_is_stated_without_ceilings(get_margin_text):
    assert "1 of the 6 members" in get_margin_text({}, row_ceilings=[None] + [(50, 200)] * 5)


def test_recall_margin_is_stated_only_where_it_was_measured(get_margin_text):
    assert "0.009 AUC and 40% of the recall" in get_margin_text({})
    assert "0.019 AUC and 40% of the recall" in get_margin_text({}, 250)
    assert "recall" not in get_margin_text({}, 200)


@pytest.mark.parametrize("has_lookup_weights", [True, False])
@pytest.mark.parametrize("fraud_ceiling", [50, 500_000])
def test_default_job_with_merchants_has_both_margins(
    get_margin_text, has_lookup_weights, fraud_ceiling
):
    merchants = CategoricalFeature("merchant_id", ("a",), bucket_count=4096)
    spec = FeatureSpec((merchants,), has_lookup_weights=has_lookup_weights)
    settings = {"model": select_default_settings(spec, 6 * fraud_ceiling)}
    text = get_margin_text(settings, feature_spec=spec, row_ceilings=[(fraud_ceiling, 10**6)] * 6)
    assert "0.009 AUC and 40% of the recall" in text


def test_working_set_has_its_own_margin(get_margin_text):
    knots = tuple(np.linspace(-3, 3, 9).tolist())
    spec = FeatureSpec(tuple(NumericFeature(f"x{index}", knots, knots) for index in range(400)))
    assert "is 0.016 AUC" in get_margin_text({}, feature_spec=spec)
    assert "no margin" in get_margin_text({}, 1000, feature_spec=spec)


@pytest.mark.parametrize("copy_count", [3, 10])
def test_copies_of_a_reference_row_count_once(copy_count):
    counts = []
    for count in (1, copy_count):
        consortium = create_consortium()
        hashes = np.random.PCG64(0).random_raw(len(consortium.holdout_labels))
        consortium.holdout_hashes = hashes.repeat(count)
        consortium.holdout_features = consortium.holdout_features.repeat(count, axis=0)
        consortium.holdout_labels = consortium.holdout_labels.repeat(count)
        snapshot = Job(
            consortium, TrainingSettings(model=ModelSettings(hidden_sizes=(4,)))
        ).run_round()
        counts.append(snapshot.validation.reference_positive_count)
    assert counts[0] == counts[1] > 100
