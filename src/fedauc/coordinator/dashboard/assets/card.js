// The model card. Its data is a `ModelCard`, and the facts of the adaptation.

const [card, adaptationFacts] = JSON.parse(document.getElementById("view").textContent);
const formatAuc = (value) => value.toFixed(4);
const formatInterval = (item, format) => `${format(item.low)} to ${format(item.high)}`;
const formatEstimate = (item, format) => (item ? `${format(item.value)} (${formatInterval(item, format)})` : "");
const formatLogRate = (value) => formatRate(10 ** value);

// Draws `estimates` between the bounds of their intervals. `options.scale` applies to all three.
function renderEstimates(id, label, xValues, estimates, { scale = (value) => value, series = [], ...options }) {
  if (!estimates.some(Boolean)) return setContent(id, createNote("The table or the model lacks the data for this."));
  const createSeries = (key, text, color) =>
    ({ label: text, color, values: estimates.map((item) => (item ? scale(item[key]) : null)) });
  const bounds = [createSeries("low", "95% from", "muted"), createSeries("high", "to", "muted")];
  const line = { ...createSeries("value", label, "blue"), dotColors: [] };
  renderChart(id, {
    xValues, series: [line, ...bounds, ...series], formatY: formatPercent, formatTick: formatRate,
    formatX: formatLogRate, formatXTick: formatLogRate, ...options,
  });
}

const { lineage } = card;
const days = Object.values(card.days);
const tail = card.roc.filter((item) => item.stated_false_positive_rate <= 0.1);
const bins = Object.values(card.calibration).flat().sort((a, b) => a.probability - b.probability);
const logProbabilities = bins.map((item) => Math.log10(item.probability));
const createTile = (name, value, note) =>
  createElement("div", { class: "tile" }, createNote(name), createElement("strong", {}, value), createNote(note));
const createEstimateTile = (name, item, format) => createTile(name, format(item.value), `95%: ${formatInterval(item, format)}`);

setContent("title", `Model card: ${card.job_name}, version ${card.version}${card.adaptation ? ", adapted" : ""}`);
setContent("job-alerts", createElement("div", { class: "alert blue" },
  `Figures are for ${card.table}`, createElement("p", {}, card.notes.join(" "))));
setContent("tiles",
  createTile("Fraud rows", formatCount(card.row_counts[0]), `and ${formatCount(card.row_counts[1])} legitimate ones`),
  createEstimateTile("AUC", card.auc, formatAuc),
  createEstimateTile("Average precision", card.average_precision, formatAuc),
  ...tail.filter((item) => [0.001, 0.01].includes(item.stated_false_positive_rate)).map((item) =>
    createEstimateTile(`Recall at ${formatRate(item.stated_false_positive_rate)} false positives`, item.recall, formatPercent)));
setContent("lineage", createDefinitionList([
  ["Held-out AUC of the shared model", card.held_out_auc && formatAuc(card.held_out_auc)],
  ...(lineage ? [
    ["Job", `${lineage.job_id} of the model ${lineage.model_name}, with ${formatCount(lineage.member_count)} members`],
    ["Start", lineage.parent_version ? `from version ${lineage.parent_version}` : "cold"],
    ["Committed", `${formatTime(lineage.created_at)}, by fedauc ${lineage.software_version}`],
    ["Digest", lineage.digest],
    ["The job's decision, which an operator can override", lineage.promotion],
    [`Version ${lineage.baseline_version} on the same rows`, lineage.baseline_auc && formatAuc(lineage.baseline_auc)],
    ["AUC gain over it", formatEstimate(lineage.auc_difference, formatSigned)],
  ] : [["Job", "The file has no lineage. Export it again from a cluster of release 0.7 or later."]]),
]));
setContent("privacy", ...[lineage?.margin ?? "The file states no margin against hostile members.", card.privacy.join(" ")]
  .map((text) => createElement("p", {}, text)));
setContent("adaptation", createDefinitionList(Object.entries(adaptationFacts)));
document.getElementById("adaptation-section").hidden = !card.adaptation;

renderEstimates("roc", "Recall", tail.map((item) => Math.log10(item.stated_false_positive_rate)), tail.map((item) => item.recall), {});
const minLogShare = Math.floor(logProbabilities[0]);
renderEstimates("calibration", "Observed", logProbabilities, bins.map((item) => item.fraud_share), {
  scale: (value) => Math.max(Math.log10(value), minLogShare), minY: minLogShare, minStep: 1,
  series: [{ label: "Predicted", color: "orange", values: logProbabilities }],
  formatX: () => "", formatY: formatLogRate, formatTick: formatLogRate,
});
const formatDay = (day) => formatTime(day * 86400).slice(0, 10);
setContent("days-title", `Recall by day${days.length ? `, at the threshold for ${formatRate(days[0].stated_false_positive_rate)}` : ""}`);
renderEstimates("days", "Recall", Object.keys(card.days).map((text) => Date.parse(text) / 86400e3), days.map((item) => item.recall),
  { formatX: formatDay, formatXTick: (day) => formatDay(day).slice(5) });
setContent("outcomes", createTable(["Threshold for", "False positives", "Recall"],
  card.thresholds.filter((item) => item.stated_false_positive_rate <= 0.05).map((item) => [
    formatRate(item.stated_false_positive_rate), formatEstimate(item.false_positive_rate, formatRate), formatEstimate(item.recall, formatPercent),
  ]), "The model has no thresholds."));
setContent("columns", createTable(["Name", "Importance", "AUC lost by shuffling", "Direction", "Violations", "Alerts cleared by a step"],
  card.columns.map((item) => [
    item.name,
    createElement("progress", { value: Math.max(item.importance.value, 0), max: card.columns[0].importance.value, "aria-label": "Importance" }),
    formatEstimate(item.importance, formatSigned),
    item.mean_change === null ? "" : `${["falls", "no effect", "rises"][Math.sign(item.mean_change) + 1]} (${formatSigned(item.mean_change)})`,
    formatEstimate(item.violation_share, formatPercent),
    formatEstimate(item.cleared_alert_share, formatPercent),
  ]), ""));
