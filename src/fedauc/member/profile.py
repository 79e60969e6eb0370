"""Summarizes or counts the columns of a sample of the training rows, within the consent."""

import math
from collections import Counter

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.categories import MIN_LISTED_ROWS, MIN_LISTED_SHARE
from fedauc.data.inference import Column, UnusableColumnError, infer_column, is_named_as_code
from fedauc.data.labels import LabelReader
from fedauc.data.member_rule import ReservedRowFilter
from fedauc.data.row_hashes import Mask, exclude_columns
from fedauc.data.sampling import RowSampler
from fedauc.data.selection import Selection
from fedauc.data.spec import MAX_TEXT_LENGTH, FeatureSettings
from fedauc.data.spellings import MISSING_CATEGORY, MISSING_SPELLINGS, fold_text, merge_spellings
from fedauc.data.split import SplitRule
from fedauc.data.tables import Dataset
from fedauc.data.value_matching import KeyRules, ValueMatcher
from fedauc.deployment.config import MemberConfig
from fedauc.evaluation import profile
from fedauc.evaluation.counts import CountUpdate, compute_sample_steps, create_update, limit_rows
from fedauc.evaluation.profile import ColumnSummary, ProfileTask
from fedauc.member.consent import load_consent

SAMPLE_SIZES = 8192, 32_768


def profile_rows(
    config: MemberConfig, source: str, task: ProfileTask, row_ceilings: tuple[int, int] | None
) -> tuple[CountUpdate, list[str], tuple[ColumnSummary, ...]]:
    """Return the counts, the columns that were read, and in the first job their summaries."""
    consent = load_consent(config.state_directory)
    consent.check_keys(task.label, task.id_column)
    dataset = Dataset(source, [task.label, task.id_column], config.csv)
    names = [column.name for column in task.columns] or dataset.list_columns()
    omitted = [task.label, task.id_column, *task.features.ignore]
    names = exclude_columns(names, [*omitted, *consent.list_refused_columns(names)])
    batch, labels, totals = _sample_rows(dataset, task, names)
    row_counts = limit_rows(totals, row_ceilings, config.min_class_rows)
    counts = np.zeros((2, *task.shape), np.int32)
    counts[..., profile.MISSING_BIN] = (sizes := row_counts // compute_sample_steps(row_counts))[
        :, None
    ]
    if batch is None or not row_counts.any():
        return create_update(counts, row_counts), [], ()
    for index, column in enumerate(task.columns):
        if column.name in names:
            bins = _find_bins(batch, column)
            for class_index in np.flatnonzero(sizes):
                class_bins = bins[labels != class_index]
                ranks = np.bincount(class_bins, minlength=profile.BIN_COUNT).cumsum()
                scaled = ranks * sizes[class_index] // len(class_bins)
                counts[class_index, index] = np.diff(scaled, prepend=0)
    summaries = [] if task.columns else [_summarize(batch, name, task.features) for name in names]
    summaries = [item for item in summaries if len(item.name) <= MAX_TEXT_LENGTH]
    summaries.sort(key=lambda item: item.kind == "unusable")
    return create_update(counts, row_counts), names, tuple(summaries[: profile.MAX_COLUMN_COUNT])


def _sample_rows(
    dataset: Dataset, task: ProfileTask, names: list[str]
) -> tuple[Batch | None, Mask, tuple[int, int]]:
    for table in dataset.tables:
        table.require_columns([task.label, task.id_column])
    texts = [*task.features.categorical, *filter(is_named_as_code, names)]
    selection = Selection(
        [task.label, task.id_column, *names],
        number_columns=exclude_columns(names, exclude_columns(texts, task.features.numeric)),
        optional_columns=set(names),
    )
    rule = SplitRule((), None, task.training_fraction, task.id_column)
    row_filter, sampler = ReservedRowFilter(rule, selection.columns), RowSampler(SAMPLE_SIZES, 0)
    label_reader = LabelReader(task.label, task.features.labels)
    for batch in dataset.read_batches(selection):
        sampler.add_batch(*row_filter.select_rows(*label_reader.select_rows(batch)))
    label_reader.check_spellings()
    row_filter.require_keys(dataset.source)
    sample, priorities = sampler.take_sample(SAMPLE_SIZES) or (None, np.empty(0))
    return sample, priorities < 1, sampler.row_counts


def _find_bins(batch: Batch, column: ColumnSummary) -> NDArray[np.intp]:
    if column.kind != "text":
        numbers = batch.parse_numbers(column.name)[0]
        bins = 1 + column.edges.searchsorted(numbers, "right")
        return np.where(np.isnan(numbers), profile.MISSING_BIN, bins)
    texts, indexes = batch.read_categories(column.name)
    find_index = ValueMatcher(column.values, 0, KeyRules()).find_index
    text_bins = [
        profile.MISSING_BIN
        if fold_text(text) in MISSING_SPELLINGS
        else profile.FIRST_VALUE_BIN + find_index(text)  # -1 gives `OTHER_BIN`.
        for text in texts
    ]
    return np.array(text_bins, np.intp)[indexes]


def _summarize(batch: Batch, name: str, settings: FeatureSettings) -> ColumnSummary:
    """A column that is constant at one member may vary between members, so it is usable."""
    column = Column([batch], name)
    is_text = not exclude_columns([name], settings.categorical)
    if not is_text and exclude_columns([name], settings.numeric):
        try:
            is_text = isinstance(infer_column(column), Counter)
        except UnusableColumnError as error:
            if not (is_text := str(error) in ("constant", "no values")):
                return ColumnSummary(name, "unusable")
    if is_text:
        counts = merge_spellings(column.spelling_counts)
        min_count = max(MIN_LISTED_ROWS, MIN_LISTED_SHARE * len(batch))
        values = [
            value
            for value, count in counts.most_common(profile.MAX_VALUE_COUNT)
            if count >= min_count and value != MISSING_CATEGORY and len(value) <= MAX_TEXT_LENGTH
        ]
        return ColumnSummary(name, "text", 0, 0, tuple(values), 1 << len(counts).bit_length())
    numbers = column.require_numbers()
    numbers = numbers[np.abs(numbers) < 1e29].astype(np.float64)
    center = scale = 0.0
    if len(numbers) >= MIN_LISTED_ROWS and len(offsets := numbers[numbers != np.median(numbers)]):
        scale = 2.0 ** round(math.log2(np.median(np.abs(offsets - np.median(numbers)))))
        center = round(4 * float(np.median(numbers)) / scale) * scale / 4
    is_integer = len(numbers) and (numbers == numbers.round()).all()
    return ColumnSummary(name, "integer" if is_integer else "number", center, scale)
