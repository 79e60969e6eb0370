// A model's evaluations by day, and the result of the selected evaluation.

const formatDay = (day) => new Date(day * 86400e3).toISOString().slice(0, 10);
const formatScore = (value) => value.toFixed(4);
const formatOpened = (value, format) => value === null ? "withheld" : format(value);

function describeMemberShare(figures, jobMemberCount) {
  return figures.member_count < jobMemberCount && `${formatCount(figures.member_count)} of ${formatCount(jobMemberCount)} members`;
}

function describeEvaluationPoint({ version, is_promoted: isPromoted, job_member_count: memberCount, figures }) {
  const notes = [
    `version ${version}`, !isPromoted && "not promoted", describeMemberShare(figures, memberCount), figures.warning && "do not trust",
  ];
  return ` (${notes.filter(Boolean).join(", ")})`;
}

// The line has the promoted versions, and any other version is a hollow dot.
function renderEvaluations({ evaluations, status }) {
  document.getElementById("evaluations").hidden = !evaluations.length;
  const selectedDay = evaluations.find((point) => point.job_id === status.job.job_id)?.day;
  const days = [...new Set(evaluations.map((point) => point.day))];
  const groups = [true, false].map((isPromoted) => {
    const points = new Map(evaluations.filter((point) => point.is_promoted === isPromoted).map((point) => [point.day, point]));
    return { isScatter: !isPromoted, points: days.map((day) => points.get(day)) };
  });
  function setChart(id, fields, options) {
    const series = groups.flatMap(({ isScatter, points }) => fields.map(([label, color, field], index) => ({
      label, color, isScatter,
      values: points.map((point) => point?.figures[field] ?? null),
      notes: index ? [] : points.map((point) => point && describeEvaluationPoint(point)),
      dotColors: points.map((point) => point?.figures.warning ? "red" : color),
    }))).filter((item) => item.values.some((value) => value !== null));
    if (!series.length) return setContent(id, createNote("No evaluation has this figure yet."));
    renderChart(id, {
      xValues: days, series, initialIndex: days.indexOf(selectedDay ?? days.at(-1)),
      formatX: (day) => `on ${formatDay(day)}`, formatXTick: (day) => formatDay(day).slice(5), ...options,
    });
  }
  if (!evaluations.length) return;
  setChart("evaluated-auc", [["AUC", "blue", "auc"]], {
    formatY: formatScore, minY: findMin(evaluations.map((point) => point.figures.auc)),
  });
  setChart("evaluated-recall", [["at 0.1%:", "blue", "recall_at_0_1_percent"], ["at its threshold:", "green", "threshold_recall"]], {
    formatY: formatPercent, formatTick: formatRate,
  });
  setChart("evaluated-alerts", [["alerts", "blue", "threshold_alert_rate"]], { formatY: formatRate, formatTick: formatRate, minStep: 0.0001 });
  setChart("evaluated-drift", [["population stability index", "blue", "population_stability_index"]], { formatY: formatScore });
}

function listEvaluationTiles({ evaluation: result, promoted_version: promotedVersion }) {
  const { drift } = result;
  return [
    ["AUC at the members", formatScore(result.auc), "on rows that did not train it"],
    ["Recall at 0.1% false positives", formatPercent(result.recall_at_0_1_percent), `${formatPercent(result.recall_at_1_percent)} at 1%`],
    ["Evaluated version", String(result.version), describePromotedVersion(promotedVersion)],
    ["Fraud rows", formatCount(result.fraud_row_count), `and ${formatCount(result.legitimate_row_count)} legitimate rows`],
    ["Counted members", formatCount(result.member_count), `of ${formatCount(result.members.length)} members`],
    ["Score drift", drift ? formatScore(drift.population_stability_index) : "none", drift ? `since job ${drift.job_id}` : "no result to compare with"],
  ];
}

function renderEvaluationResult({ evaluation: result }) {
  const segments = Object.entries(result?.segments ?? {});
  document.getElementById("result-section").hidden = !result;
  document.getElementById("segments-section").hidden = !segments.length;
  if (!result) return;
  const { weight_column: weightColumn, segment_column: segmentColumn } = result.settings;
  setContent("result-thresholds", createTable(
    ["Threshold for", "False positives", "Alert rate", "Recall", ...weightColumn ? [`By ${weightColumn}`] : []],
    result.thresholds.map((item) => [
      formatRate(item.stated_false_positive_rate),
      ...[item.false_positive_rate, item.alert_rate].map((value) => formatOpened(value, formatRate)),
      ...[item.recall, ...weightColumn ? [item.weighted_recall] : []].map((value) => formatOpened(value, formatPercent)),
    ]),
    "There are no thresholds.",
  ));
  setContent("segments", createTable(
    [segmentColumn, "Fraud rows", "Legitimate rows", "AUC", "Recall at 0.1%"],
    segments.map(([value, figures]) => [
      value,
      ...[figures.fraud_row_count, figures.legitimate_row_count].map((count) => formatOpened(count, formatCount)),
      formatOpened(figures.auc, formatScore),
      formatOpened(figures.recall_at_0_1_percent, formatPercent),
    ]),
    "",
  ));
}
