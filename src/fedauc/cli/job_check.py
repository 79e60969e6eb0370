"""Formats the result of `fedauc job check`. It shows every text that the feature spec holds."""

from collections.abc import Iterator

from fedauc.cli.job_report import describe_table_findings
from fedauc.client.jobs.check import JobCheck
from fedauc.data.features.spec import CategoricalFeature, Feature
from fedauc.errors import escape_text


def print_job_check(result: JobCheck) -> None:
    print(*map(escape_text, _describe_check(result)), sep="\n")


def _describe_check(result: JobCheck) -> Iterator[str]:
    spec, version = result.feature_spec, result.promoted_version
    yield "held-out table: {:,} fraud and {:,} legitimate rows".format(*result.row_counts)
    yield f"warm start: {f'version {result.parent_version}' if result.parent_version else 'none'}"
    for rule in spec.split.list_selecting_rules()[:1] if spec.split else ():
        yield f"reference rows: {rule.reference_fraction:.0%}, selected by {rule.describe_key()}"
    if spec.member_rule:
        yield "members train only on the rows that this rule selects"
    for name in ("positive", "negative", "skip"):
        if values := getattr(spec.labels, name):
            yield f"{name} labels: {', '.join(map(repr, values))}"
    yield ""
    yield f"Members and model files get these {len(spec.features):,} features:"
    for feature in spec.features:
        optional = "optional, " * (feature.column in spec.optional_columns)
        description = _describe_feature(feature, spec.has_lookup_weights)
        yield f"  {feature.column}: {optional}{description}"
    for column, reason in spec.ignored_columns.items():
        yield f"column {column!r} is not a feature: {reason}"
    yield ""
    yield from describe_table_findings(result.findings)
    if result.comparison_error:
        yield f"the job cannot be compared with version {version}: {result.comparison_error}"
    if result.has_fault:
        yield f"This job would not replace version {version}."
    else:
        comparison = f"against version {version}" if version else "(no promoted model to compare)"
        yield f"No fault was found {comparison}. Members check the table during the job."


def _describe_feature(feature: Feature, has_lookup_weights: bool) -> str:
    if not isinstance(feature, CategoricalFeature):
        return f"numeric, from {feature.knots[0]:g} to {feature.knots[-1]:g}"
    values = feature.categories + feature.lookup_values
    texts = [repr(value) for value in values if isinstance(value, str)]
    description = f"categorical, {len(texts):,} listed values"
    if hashed_count := len(values) - len(texts) + feature.bucket_count:
        kind = "weights" if has_lookup_weights else "counted buckets"
        description += f", {hashed_count:,} {kind} for hashed values"
    return f"{description}; as text: {', '.join(texts)}" if texts else description
