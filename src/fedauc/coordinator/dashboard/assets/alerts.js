// Banners. Those about the cluster and the running job stay on the screen, whichever job is selected.

const MAX_LISTED_NAMES = 20;

function createAlert(color, title, ...lines) {
  const paragraphs = lines.filter(Boolean).map((line) => createElement("p", {}, line));
  return createElement("div", { class: `alert ${color}`, "data-key": title }, createElement("b", {}, title), ...paragraphs);
}

function formatNames(names) {
  const hiddenCount = names.length - MAX_LISTED_NAMES;
  return names.slice(0, MAX_LISTED_NAMES).join(", ") + (hiddenCount > 0 ? ` and ${formatCount(hiddenCount)} more` : "");
}

function renderClusterAlerts({ replicas, running_status: running }) {
  const alerts = [];
  if (!replicas.some((replica) => replica.status?.is_serving)) {
    alerts.push(createAlert("red", "No leader is reachable", "No version can commit without a majority of the replicas."));
  }
  for (const { replica_id: replicaId, status } of replicas) {
    if (!status) alerts.push(createAlert("red", `Replica ${replicaId} is unreachable`));
    else if (status.log.detail) alerts.push(createAlert("orange", `Replica ${replicaId}`, status.log.detail));
  }
  if (running?.waiting_reason) {
    const missing = running.missing_members.length && `Missing: ${running.missing_members.join(", ")}`;
    alerts.push(createAlert("orange", `Job ${running.job.job_id} is waiting`, running.waiting_reason, missing));
  }
  setContent("alerts", ...alerts);
}

function renderJobAlerts({ status, report, points, unknown_job: unknownJob }) {
  const alerts = [];
  const job = status?.job;
  if (unknownJob !== null) {
    alerts.push(createAlert("red", `This replica has no job ${unknownJob}`, "Select a job in the table."));
  }
  if (job?.reason) alerts.push(createAlert(STATE_COLORS[job.state], `Job ${job.state}`, job.reason));
  if (job?.promotion) {
    const { is_promoted: isPromoted, reason } = job.promotion;
    const title = `Version ${job.last_version} was ${isPromoted ? "" : "not "}promoted when the job finished`;
    alerts.push(createAlert(isPromoted ? "green" : "red", title, reason));
  }
  if (points.some((point) => getScreeningMode(point).isReduced)) {
    alerts.push(createAlert("orange", "Some versions had reduced screening",
      "With only two replicas available, screening sees only large groups, and members keep their last weights."));
  }
  const declines = Object.entries(status?.declined_members ?? {}).map(([name, reason]) => `${name}: ${reason}`);
  if (declines.length) alerts.push(createAlert("orange", "Members that declined the job", ...declines));
  const names = (report?.members ?? []).filter(requiresAttention).map((member) => member.name);
  if (names.length) {
    const title = `Members that need attention: ${formatCount(names.length)} of ${formatCount(report.members.length)}`;
    alerts.push(createAlert("orange", title, createElement("a", { href: "#members" }, formatNames(names))));
  }
  setContent("job-alerts", ...alerts);
}
