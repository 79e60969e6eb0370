// Renders a `View` (view.py): the embedded one, or else the server's every two seconds.

const POLL_INTERVAL_MS = 2000;
const AUC_AXIS_RANGE = 0.02;

const embeddedView = JSON.parse(document.getElementById("view").textContent);
let currentView = null;

function renderTiles({ status, newest, promoted_version: promotedVersion }) {
  if (!newest) return setContent("tiles");
  const { job } = status;
  const { metrics } = newest;
  const elapsedSeconds = (newest.created_at - job.started_at).toFixed(1);
  const tiles = [
    [newest.has_drawn_rows ? "AUC on drawn rows" : "Held-out AUC", metrics.auc.toFixed(4), `partial AUC ${metrics.partial_auc.toFixed(4)}`],
    ["Recall at 0.1% false positives", formatPercent(metrics.recall_at_0_1_percent), `average precision ${metrics.average_precision.toFixed(3)}`],
    ["Version", String(newest.version), promotedVersion ? `version ${promotedVersion} is promoted` : "no version is promoted"],
    ["Rounds", formatCount(newest.version - job.start_version), `of at most ${formatCount(job.round_count)}, in ${elapsedSeconds} s`],
    ["Participants", formatCount(newest.participant_count), `of ${formatCount(newest.member_count)} members`],
    ["Stage", newest.stage, newest.rule_count ? `${formatCount(newest.rule_count)} rules` : "no rules"],
    ["Score pool", formatCount(newest.pool_size), `mean age ${newest.pool_mean_age.toFixed(1)} versions`],
  ];
  setContent("tiles", ...tiles.map(([label, value, note]) =>
    createElement("div", { class: "tile" }, createNote(label), createElement("strong", {}, value), createNote(note))));
}

function renderScoreChart(metrics) {
  const [low, high] = metrics.score_range;
  const binCount = metrics.positive_histogram.length;
  const normalize = (counts) => {
    const total = counts.reduce((a, b) => a + b);
    return counts.map((count) => count / total);
  };
  renderChart("scores", {
    xValues: metrics.positive_histogram.map((_, bin) => low + ((bin + 0.5) * (high - low)) / binCount),
    series: [
      { label: "legitimate", color: "blue", values: normalize(metrics.negative_histogram) },
      { label: "fraud", color: "orange", values: normalize(metrics.positive_histogram) },
    ],
    formatX: (score) => `at score ${score.toFixed(2)}`,
    formatY: formatPercent, formatTick: formatRate, isFilled: true, initialIndex: null,
  });
}

// The first rounds would flatten the rest, so the axis leaves them out. It includes any later fall.
function computeAucAxisStart(values) {
  if (document.getElementById("full-auc-range").checked) return findMin(values);
  const threshold = findMax(values) - AUC_AXIS_RANGE;
  const firstIndex = values.findIndex((value) => value >= threshold);
  // While the AUC still rises quickly, the axis covers the later half of the versions.
  return findMin(values.slice(Math.min(firstIndex, Math.floor((values.length - 1) / 2))));
}

function renderCharts({ status, newest, points }) {
  if (!newest) {
    for (const chart of document.querySelectorAll("#charts section > div")) {
      chart.replaceChildren(createNote("No committed version yet."));
    }
    return;
  }
  const common = {
    xValues: points.map((point) => point.version),
    formatX: (version) => `at version ${version}`,
    markers: points.slice(1).flatMap((point, index) => {
      const { leader, stage } = points[index];
      const labels = [point.stage !== stage && point.stage, point.leader !== leader && `leader ${point.leader}`].filter(Boolean);
      return labels.length ? [{ x: point.version, label: labels.join(", ") }] : [];
    }),
  };
  const createSeries = (label, color, field) => ({ label, color, values: points.map((point) => point[field]) });
  const setChart = (id, options) => renderChart(id, { ...common, ...options });
  const submission = { version: status.job.start_version, created_at: status.job.started_at };
  const gaps = points.map((point, index) => {
    const previous = points[index - 1] ?? submission;
    return Math.max(0, point.created_at - previous.created_at) / (point.version - previous.version);
  });

  setChart("auc", {
    series: [createSeries("AUC", "blue", "auc")],
    formatY: (value) => value.toFixed(4), minY: computeAucAxisStart(points.map((point) => point.auc)),
  });
  setChart("recall", {
    series: [createSeries("1%:", "green", "recall_at_1_percent"), createSeries("0.1%:", "blue", "recall_at_0_1_percent")],
    formatY: formatPercent, formatTick: formatRate,
  });
  setChart("participation", {
    series: [
      createSeries("reported", "blue", "participant_count"),
      createSeries("excluded", "red", "excluded_count"),
    ],
    formatY: formatCount, minStep: 1,
  });
  setChart("pool", {
    series: [createSeries("mean age", "blue", "pool_mean_age")],
    formatY: (value) => value.toFixed(2), minStep: 0.1, isFilled: true,
  });
  setChart("gaps", {
    series: [{ label: "interval", color: "blue", values: gaps }],
    formatY: (value) => `${value.toFixed(3)} s`,
  });
  renderScoreChart(newest.metrics);
}

function renderEvaluations({ evaluations }) {
  document.getElementById("evaluations").hidden = !evaluations.length;
  if (!evaluations.length) return;
  const formatDay = (day) => new Date(day * 86400e3).toISOString().slice(0, 10);
  const versions = new Map(evaluations.map((point) => [point.day, point.version]));
  // A chart has the days on which its first field is known.
  function setChart(id, fields, options) {
    const points = evaluations.filter((point) => point.figures[fields[0][2]] !== null);
    if (!points.length) return setContent(id, createNote("No evaluation has this figure yet."));
    const series = fields
      .map(([label, color, field]) => ({ label, color, values: points.map((point) => point.figures[field]) }))
      .filter((item) => !item.values.includes(null));
    renderChart(id, {
      xValues: points.map((point) => point.day), series,
      formatX: (day) => `on ${formatDay(day)}, version ${versions.get(day)}`,
      formatXTick: (day) => formatDay(day).slice(5), ...options,
    });
  }
  const formatValue = (value) => value.toFixed(4);
  setChart("evaluated-auc", [["AUC", "blue", "auc"]], {
    formatY: formatValue, minY: findMin(evaluations.map((point) => point.figures.auc)),
  });
  setChart("evaluated-recall", [["at 0.1%:", "blue", "recall_at_0_1_percent"], ["at its threshold:", "green", "threshold_recall"]], {
    formatY: formatPercent, formatTick: formatRate,
  });
  setChart("evaluated-alerts", [["alerts", "orange", "threshold_alert_rate"]], { formatY: formatRate, formatTick: formatRate, minStep: 0.0001 });
  setChart("evaluated-drift", [["population stability index", "blue", "population_stability_index"]], { formatY: formatValue });
}

function renderView(view) {
  currentView = view;
  const job = view.status?.job;
  const model = job && job.model_name !== "default" ? ` of model ${job.model_name}` : "";
  const title = job ? `Job ${job.job_id}${model}: ${job.name}` : view.unknown_job === null ? "No job yet" : "Unknown job";
  setContent("title", title);
  setContent("state", job ? createStateBadge(job.state) : "");
  setContent("updated", `${embeddedView ? "Report of" : "Updated"} ${formatTime(view.generated_at)}`);
  document.getElementById("newest-link").hidden = view.jobs.find((item) => item.evaluated_version === null)?.job_id === job?.job_id;
  for (const element of document.querySelectorAll(".requires-job")) element.hidden = !job;
  for (const render of [
    renderClusterAlerts, renderJobAlerts, renderTiles, renderCharts, renderEvaluations,
    renderMembers, renderModels, renderJobs, renderReplicas, renderRoles, renderThresholds, renderLineage,
  ]) render(view);
}

async function pollView() {
  try {
    // `location.origin` has no user name and password, which `fetch` refuses in a URL.
    const url = new URL(`view${location.search}`, location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(15000) });
    if (!response.ok) throw new Error(await response.text());
    renderView(await response.json());
    setContent("stale");
  } catch (error) {
    setContent("stale", createAlert("red", "This page is not updating; try another replica", error.message));
  }
  setTimeout(pollView, POLL_INTERVAL_MS);
}

document.addEventListener("input", () => currentView && renderView(currentView));
if (embeddedView) renderView(embeddedView);
else pollView();
