"""A report row is one that neither the job's rule selects nor an ancestor has trained on."""

import dataclasses
from contextlib import suppress

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.merging import merge_small_batches
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.encoding.row_ids import hash_ids
from fedauc.data.encoding.rows import Holdout
from fedauc.data.errors import DataError
from fedauc.data.features.hash_filter import MAX_FILTER_ROW_COUNT
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.features.split import UNUSED_ROW_HASH, Split, SplitRule, mark_report_rows
from fedauc.data.splitting.hashed_table import HashedTable
from fedauc.data.splitting.member_rule import create_member_rule
from fedauc.data.splitting.report_filter import (
    bound_chance_match_share,
    create_report_filter,
    hash_inputs,
)
from fedauc.data.splitting.row_hashes import (
    Hashes,
    Mask,
    decode_days,
    exclude_columns,
    mark_frequent_rows,
)
from fedauc.data.splitting.split_rules import (
    SplitSettings,
    create_rule,
    inherit_rule,
    list_format_rules,
    list_zone_rules,
    require_identity,
    select_time_zone,
)
from fedauc.data.splitting.trained_hashes import (
    encode_trained_hashes,
    estimate_match_count,
    match_trained_hashes,
)
from fedauc.data.splitting.trained_rows import RowIdentityError, get_stored_split, mark_trained_rows
from fedauc.data.threads import create_array_executor

MAX_MOVED_SHARE = 0.05  # Of the report's fraud rows. Fewer matches may be recurring fraud.
# If more fraud rows than this equal exactly one other row, rows of two tables match by chance too.
MAX_PAIRED_SHARE = 0.01
MIN_COPIED_ROW_COUNT = 100  # The counts of fewer distinct rows may have a divisor by design.
MIN_COMPARED_COUNT = 200  # Fewer fraud rows cannot show a loss of 0.01 AUC.


@dataclasses.dataclass(frozen=True)
class SplitHoldout(Holdout):
    """Both texts continue "version N ...", as a `RowIdentityError` does."""

    warm_start_error: str = ""  # Why the parent's weights cannot be measured on the report rows.
    baseline_caveat: str = ""  # Why the promoted model may have trained on compared rows.
    is_compared: Mask | None = None  # The report rows that the promoted model's rule omits too.
    copy_count: int = 1  # Over 1 if the table is a repetition of a smaller one.


def split_table(
    table: HashedTable,
    reference: HashedTable | None,
    settings: SplitSettings,
    spec: FeatureSpec,
    parent: FeatureSpec | None,
    promoted: FeatureSpec | None,
) -> SplitHoldout:
    """Return the table, with a spec that records the split for members and later jobs."""
    rule, is_moved, warm_start_error = None, np.zeros_like(table.labels), ""
    if parent:
        try:
            rule = inherit_rule(table, settings, spec, parent)
            is_moved = _find_moved_rows(table, rule, parent)
            is_exposed = _find_exposed_rows(table, settings, parent)
            if count := (
                is_exposed & _limit_fraud_rows(~table.mark_selected_rows(rule), table.labels)
            ).sum():
                raise RowIdentityError(_describe_exposure(count, settings, parent))
        except RowIdentityError as error:
            rule, parent, warm_start_error = None, None, str(error)
            is_moved = np.zeros_like(table.labels)
    rule = rule or create_rule(table, settings, spec, promoted)
    if settings.has_member_rows and rule.time_column and not rule.time_zone:
        rule = select_time_zone(table, rule)
    rules = list_zone_rules(table, rule, settings, parent)
    rules += list_format_rules(table, rule, settings, parent)
    is_selected = table.mark_selected_rows(rule)
    is_trained = is_selected | is_moved
    is_omitted = np.logical_or.reduce([is_trained, *map(table.mark_selected_rows, rules[1:])])
    if len(rules) > 1 and max(table.compute_class_shares(is_omitted)) == 1:
        key, unit, export = "day", "time zone", "timestamps in UTC"
        if not rule.time_column:
            key, unit, export = "ID", "spelling", "IDs as integers"
        raise DataError(
            f"no report row of a class has a reserved {key} in every {unit} that members apply; "
            f"export the table's {export}, and remove warm_start_version once",
            table.batches[0].path,
            column=rule.key_column,
        )
    is_report, is_compared, caveat = _limit_fraud_rows(~is_omitted, table.labels), None, ""
    if promoted:
        is_excluded, caveat = _find_promoted_rows(table, settings, is_report, promoted)
        is_compared = is_report & ~is_excluded
    hashes = np.where(is_report | is_selected, table.hash_rows(rule), np.uint64(UNUSED_ROW_HASH))

    table_hashes, separate = _list_trained_hashes(table, is_trained, spec), None
    separate_hashes = np.empty(0, np.uint64)
    if reference:
        reference_hashes = _hash_reference_rows(reference, table, rule, is_report, spec)
        separate = Holdout(spec, reference.batches, reference.labels, reference_hashes)
        is_used = reference_hashes != UNUSED_ROW_HASH
        separate_hashes = _list_trained_hashes(reference, is_used, spec)

    split = _describe_split(table, rule, table_hashes, separate_hashes, parent)
    # The table's hashes must be those of earlier rules, and of members of 0.5.0.
    has_float_ids = bool(spec.id_column and table.has_float_ids(spec.id_column))
    split = replace(split, rules=tuple(replace(r, keeps_float_ids=has_float_ids) for r in rules))
    # The filter needs room for both spellings of each such ID.
    expands_float_ids = not has_float_ids or 2 * is_report.sum() <= MAX_FILTER_ROW_COUNT
    spec = replace(
        spec, split=split, expands_float_ids=bool(expands_float_ids) if spec.id_column else None
    )
    holdout = SplitHoldout(
        spec,
        table.batches,
        table.labels,
        hashes,
        separate,
        warm_start_error=warm_start_error,
        baseline_caveat=caveat,
        is_compared=is_compared,
        copy_count=_count_table_copies(table, spec),
    )
    if settings.has_member_rows:
        split = replace(split, last_day=None)  # Members also train on the selected later days.
        member_spec = replace(spec, split=split, member_rule=create_member_rule(split.rules))
        # The filter then only verifies that members' keys equal those of the table.
        holdout = dataclasses.replace(holdout, spec=member_spec)
    return _set_report_filter(holdout, is_report, [table.labels])


def _limit_fraud_rows(is_report: Mask, labels: Mask) -> Mask:
    """Keep evenly spaced fraud rows, so that the report filter can hold all that remain."""
    if len(rows := np.flatnonzero(is_report & labels)) <= MAX_FILTER_ROW_COUNT:
        return is_report
    is_kept = is_report & ~labels
    is_kept[rows[np.arange(MAX_FILTER_ROW_COUNT) * len(rows) // MAX_FILTER_ROW_COUNT]] = True
    return is_kept


def extend_report_filter(holdout: SplitHoldout) -> SplitHoldout:
    """Add the report's legitimate rows to the filter, if it can hold them."""
    is_report = _mark_report_rows(holdout)
    if is_report.sum() > MAX_FILTER_ROW_COUNT or holdout.spec.member_rule:
        return holdout
    return _set_report_filter(holdout, is_report, [holdout.labels, ~holdout.labels])


def replace_spec(holdout: SplitHoldout, spec: FeatureSpec) -> SplitHoldout:
    """`spec` may encode the rows differently. Call `extend_report_filter` afterwards."""
    reference = holdout.reference and dataclasses.replace(holdout.reference, spec=spec)
    holdout = dataclasses.replace(holdout, spec=spec, reference=reference)
    return _set_report_filter(holdout, _mark_report_rows(holdout), [holdout.labels])


def _mark_report_rows(holdout: Holdout) -> Mask:
    assert holdout.spec.split is not None
    fraction = holdout.spec.split.rules[0].reference_fraction
    return mark_report_rows(holdout.row_hashes, holdout.labels, fraction)


def _set_report_filter(holdout: SplitHoldout, is_report: Mask, classes: list[Mask]) -> SplitHoldout:
    is_hashed = np.logical_or.reduce(classes)
    hashes = _hash_filter_keys(holdout, is_hashed)
    parts = [(hashes[mask[is_hashed]], is_report[mask]) for mask in classes]
    spec = holdout.spec
    if spec.expands_float_ids and spec.split and spec.split.rules[0].keeps_float_ids:
        hashes = np.stack([hashes, _hash_filter_keys(holdout, is_hashed, expands_float_ids=True)])
        parts = [(hashes[:, m[is_hashed]].ravel(), np.tile(is_report[m], 2)) for m in classes]
    spec = replace(spec, report_filter=create_report_filter(spec, parts))
    if spec.split and not spec.id_column:
        split = replace(spec.split, chance_match_share=bound_chance_match_share(parts[0][0]))
        spec = replace(spec, split=split)
    return dataclasses.replace(holdout, spec=spec)


def _hash_filter_keys(holdout: Holdout, mask: Mask, expands_float_ids: bool = False) -> Hashes:
    spec, encoder = holdout.spec, Encoder(holdout.spec)

    def hash_batch(batch: Batch) -> Hashes:
        if spec.id_column:
            return hash_ids(batch, spec.id_column, expands_float_ids)
        return hash_inputs(encoder.encode_batch(batch), spec)

    if spec.id_column:
        id_batches = [batch.select_columns([spec.id_column]) for batch in holdout.batches]
        holdout = dataclasses.replace(holdout, batches=id_batches)
    with create_array_executor() as executor:
        batches = merge_small_batches(holdout.take_rows(np.flatnonzero(mask)))
        return np.concatenate(list(executor.map(hash_batch, batches)))


def _find_exposed_rows(table: HashedTable, settings: SplitSettings, model: FeatureSpec) -> Mask:
    """Return the fraud rows on which members may have trained `model`, whatever its rule selects.

    If members hold the table's rows, those are all that the filter of its job did not match.
    """
    is_exposed, split = np.zeros_like(table.labels), model.split or Split()
    is_shared = split.has_member_rows or (settings.has_member_rows and not model.member_rule)
    if settings.has_member_rows is False or not is_shared or not split.table_digest:
        return is_exposed
    # The digest ignores the order of the rows, on which `_limit_fraud_rows` depends.
    is_unchanged = split.table_digest == table.compute_digest(split.rules[0])
    if is_unchanged and table.labels.sum() <= MAX_FILTER_ROW_COUNT:
        return is_exposed
    is_exposed[table.labels] = True
    columns = [model.id_column] if model.id_column else model.column_names
    if model.report_filter and not exclude_columns(columns, table.column_names):
        with suppress(DataError):  # The table's values do not suit `model`.
            holdout = Holdout(model, table.batches, table.labels, np.empty(0, np.uint64))
            hashes = _hash_filter_keys(holdout, table.labels)
            is_exposed[table.labels] = ~model.report_filter.match_hashes(hashes)
    return is_exposed


def _describe_exposure(row_count: int, settings: SplitSettings, model: FeatureSpec) -> str:
    remedy = "" if settings.has_member_rows else "; set has_member_rows = true"
    if rule := model.member_rule:
        remedy = f", but not {rule.describe_key()}; see the finding shared_rows"
    return (
        f"may have trained on {row_count:,} of the report's fraud rows at members, whose files "
        f"share rows with the table{remedy}"
    )


def _find_moved_rows(table: HashedTable, rule: SplitRule, parent: FeatureSpec) -> Mask:
    """Return the report's fraud rows that trained `parent`, in spite of the declaration.

    Raise `RowIdentityError` if there are so many that the job must start cold.
    """
    is_report_fraud = table.labels & ~table.mark_selected_rows(rule)
    if not (parent.split and parent.split.trained_row_hashes):
        return np.zeros_like(table.labels)
    hashes = _hash_fraud_rows(table, parent)[:, is_report_fraud[table.labels]]
    count = estimate_match_count(parent.split, hashes)
    if count > MAX_MOVED_SHARE * is_report_fraud.sum():
        raise RowIdentityError(
            f"trained on {count:,} of the report's fraud rows, so a split by "
            f"{rule.describe_key()} does not keep a row in its part"
        )
    return _identify_trained_rows(table, parent) & is_report_fraud


def _find_promoted_rows(
    table: HashedTable, settings: SplitSettings, is_report: Mask, promoted: FeatureSpec
) -> tuple[Mask, str]:
    """Return the report rows that may have trained `promoted`, and why others may have too."""
    is_trained = np.zeros_like(is_report)
    try:
        split = get_stored_split(promoted, table.column_names)
        is_found = mark_trained_rows(split, table.hash_keys, table.labels)
        is_found |= _identify_trained_rows(table, promoted)
        if not min(table.compute_class_shares(is_report & ~is_found)):
            raise RowIdentityError("may have trained on all report rows of a class")
        is_trained = is_report & is_found
        is_exposed = _find_exposed_rows(table, settings, promoted) & is_report & ~is_found
        if is_exposed.any():
            if (table.labels & is_report & ~is_found & ~is_exposed).sum() < MIN_COMPARED_COUNT:
                raise RowIdentityError(_describe_exposure(is_exposed.sum(), settings, promoted))
            is_trained |= is_exposed
        if not split.table_digest:
            raise RowIdentityError(
                "is from before fedauc 0.5, so it trained on any held-out rows in members' files; "
                "if there are such rows, run `fedauc promote`"
            )
        require_identity(table, settings, split)
    except RowIdentityError as error:
        return is_trained, str(error)
    return is_trained, ""


def _hash_reference_rows(
    reference: HashedTable, table: HashedTable, rule: SplitRule, is_report: Mask, spec: FeatureSpec
) -> Hashes:
    """Return the hashes of a separate `reference` table. A copy of a report row is not used."""
    if spec.id_column:
        keys, report_keys = (item.hash_ids(spec.id_column) for item in (reference, table))
    else:  # The copy may lack an optional column. Many equal rows are different transactions.
        columns = exclude_columns(spec.column_names, spec.optional_columns)
        keys, report_keys = (item.hash_values(columns) for item in (reference, table))
        is_report = is_report & ~mark_frequent_rows(report_keys)
    is_copy = np.isin(keys, report_keys[is_report])
    columns = exclude_columns(rule.columns, exclude_columns(rule.columns, reference.column_names))
    own_rule = replace(rule, columns=tuple(columns), constant_columns=(), time_column=None)
    return np.where(is_copy, np.uint64(UNUSED_ROW_HASH), reference.hash_rows(own_rule))


def _describe_split(
    table: HashedTable,
    rule: SplitRule,
    table_hashes: Hashes,
    separate_hashes: Hashes,
    parent: FeatureSpec | None,
) -> Split:
    """The hashes are the results of `_list_trained_hashes` for `table` and for `reference`."""
    earlier, last_day = (parent.split if parent else None) or Split(), None
    if rule.time_column:
        last_day = max(int(decode_days(table.hash_rows(rule)).max()), earlier.last_day or 0)
    return Split(
        (rule,),
        table.compute_digest(rule),
        last_day=last_day,
        trained_row_hashes=encode_trained_hashes(table_hashes, separate_hashes, earlier),
    )


def _list_trained_hashes(table: HashedTable, is_trained: Mask, spec: FeatureSpec) -> Hashes:
    hashes = _hash_fraud_rows(table, spec)[:, is_trained[table.labels]]
    return np.unique(hashes[hashes != UNUSED_ROW_HASH])


def _identify_trained_rows(table: HashedTable, spec: FeatureSpec) -> Mask:
    """Return the rows that match a trained fraud row, unless they may do so by chance.

    Leaving out chance matches would bias the report, because they are its most unusual fraud rows.
    """
    is_identified = np.zeros_like(table.labels)
    if spec.split and spec.split.trained_row_hashes:
        matches = match_trained_hashes(spec.split, _hash_fraud_rows(table, spec))
        counts = _count_equal_rows(table, spec)
        matches[0] &= (counts == 2).sum() <= MAX_PAIRED_SHARE * (counts == 1).sum()
        is_identified[table.labels] = matches.any(axis=0)
    return is_identified


def _hash_fraud_rows(table: HashedTable, spec: FeatureSpec) -> Hashes:
    """Return [1 or 2, fraud_row_count]: of the values, if no other row has them, and of the ID."""
    hashes = table.hash_values(spec.column_names)[table.labels]
    hashes[_count_equal_rows(table, spec) > 1] = UNUSED_ROW_HASH
    ids = [table.hash_ids(spec.id_column)[table.labels]] if spec.id_column else []
    return np.stack([hashes, *ids])


def _count_table_copies(table: HashedTable, spec: FeatureSpec) -> int:
    """Valid tables have equal rows too, but the counts of those have no common divisor."""
    hashes = np.sort(table.hash_values(spec.column_names))
    # The counts have the divisors of their running sums, which take less memory to compute.
    ends = np.flatnonzero(np.append(hashes[1:] != hashes[:-1], True)) + 1
    return int(np.gcd.reduce(ends)) if len(ends) >= MIN_COPIED_ROW_COUNT else 1


def _count_equal_rows(table: HashedTable, spec: FeatureSpec) -> NDArray[np.intp]:
    """Return, for each fraud row, the count of the table's rows that have its values."""
    hashes = table.hash_values(spec.column_names)
    ordered, fraud_hashes = np.sort(hashes), hashes[table.labels]
    return ordered.searchsorted(fraud_hashes, "right") - ordered.searchsorted(fraud_hashes)
