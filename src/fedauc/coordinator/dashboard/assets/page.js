// Renders a `View` (view.py): the embedded one, or else the server's every two seconds.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const AUC_AXIS_RANGE = 0.02;

const embeddedView = JSON.parse(document.getElementById("view").textContent);
let currentView = null;

function renderTiles(view) {
  const tiles = view.evaluation ? listEvaluationTiles(view) : view.newest ? listTrainingTiles(view) : [];
  setContent("tiles", ...tiles.map(([label, value, note]) =>
    createElement("div", { class: "tile" }, createNote(label), createElement("strong", {}, value), createNote(note))));
}

function listTrainingTiles({ status, newest, promoted_version: promotedVersion }) {
  const { job } = status;
  const { metrics } = newest;
  const elapsedSeconds = (newest.created_at - job.started_at).toFixed(1);
  return [
    ["Held-out AUC", metrics.auc.toFixed(4), `of version ${newest.version}; partial AUC ${metrics.partial_auc.toFixed(4)}`],
    ["Recall at 0.1% false positives", formatPercent(metrics.recall_at_0_1_percent), `average precision ${metrics.average_precision.toFixed(3)}`],
    ["Version", String(newest.version), describePromotedVersion(promotedVersion)],
    ["Rounds", formatCount(newest.version - job.start_version), `of at most ${formatCount(job.round_count)}, in ${elapsedSeconds} s`],
    ["Participants", formatCount(newest.participant_count), `of ${formatCount(newest.member_count)} members`],
    ["Stage", newest.stage, newest.rule_count ? `${formatCount(newest.rule_count)} rules` : "no rules"],
    ["Score pool", formatCount(newest.pool_size), `mean age ${newest.pool_mean_age.toFixed(1)} versions`],
  ];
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

function renderCharts({ status, newest, points, report }) {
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
  const waitingRounds = new Map(report?.waiting_rounds);
  setChart("gaps", {
    series: [
      { label: "interval", color: "blue", values: gaps },
      createSeries("collect", "green", "collect_seconds"),
      {
        label: "waiting round", color: "orange", isScatter: true, dotColors: [],
        values: points.map(({ version }) => waitingRounds.get(version) ?? null),
      },
    ],
    formatY: (value) => `${value.toFixed(3)} s`,
  });
  renderScoreChart(newest.metrics);
}

function renderView(view) {
  currentView = view;
  const job = view.status?.job;
  const title = job ? `${describeJob(job, view.models)}: ${job.name}` : view.unknown_job === null ? "No job yet" : "Unknown job";
  setContent("title", title);
  document.title = `${title}${job ? ` (${job.state})` : ""} – fedauc`;
  setContent("state", job ? createStateBadge(job.state) : "", job?.is_trial && !job.evaluated_version ? createBadge("trial", "blue") : "");
  setContent("updated", `${embeddedView ? "Report of" : "Updated"} ${formatTime(view.generated_at)}`);
  document.getElementById("current-link").hidden = !view.current_job_id || view.current_job_id === job?.job_id;
  for (const element of document.querySelectorAll(".requires-job")) element.hidden = !job;
  for (const element of document.querySelectorAll(".requires-training")) element.hidden = !job || Boolean(job.evaluated_version);
  for (const render of [
    renderClusterAlerts, renderJobAlerts, renderTiles, renderCharts, renderEvaluations, renderEvaluationResult,
    renderPhases, renderServedVersions, renderMembers, renderModels, renderJobs, renderJobPages, renderReplicas, renderRoles, renderThresholds, renderLineage,
  ]) render(view);
}

async function pollView() {
  let isRefused = false;
  try {
    // `location.origin` has no user name and password, which `fetch` refuses in a URL.
    const url = new URL(`view${location.search}`, location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
      .catch(() => Promise.reject(new Error("This replica does not answer.")));
    isRefused = response.status === 401;
    if (!response.ok) throw new Error(await response.text());
    const isFirstView = !currentView;
    renderView(await response.json());
    // The browser has scrolled to the fragment while the page was still empty.
    if (isFirstView) document.getElementById(location.hash.slice(1))?.scrollIntoView();
    setContent("stale");
  } catch (error) {
    const remedy = isRefused ? "reload it, and log in with the new password" : "try another replica";
    setContent("stale", createAlert("red", `This page is not updating; ${remedy}`, error.message));
  }
  setTimeout(pollView, POLL_INTERVAL_MS);
}

document.addEventListener("input", () => currentView && renderView(currentView));
document.addEventListener("click", ({ target }) => {
  if (!target.dataset.filter) return;
  document.getElementById("member-filter").value = target.dataset.filter;
  renderMembers(currentView);
});
if (embeddedView) renderView(embeddedView);
else pollView();
