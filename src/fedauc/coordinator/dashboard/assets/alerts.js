// Banners. Those about the cluster and the running job stay on the screen, whichever job is selected.

const MAX_LISTED_NAMES = 20;
const MAX_ALERT_LINES = 5;

function createAlert(color, title, ...lines) {
  const paragraphs = lines.filter(Boolean).map((line) => createElement("p", {}, line));
  return createElement("div", { class: `alert ${color}`, "data-key": title }, createElement("b", {}, title), ...paragraphs);
}

function formatNames(names) {
  const hiddenCount = names.length - MAX_LISTED_NAMES;
  return names.slice(0, MAX_LISTED_NAMES).join(", ") + (hiddenCount > 0 ? ` and ${formatCount(hiddenCount)} more` : "");
}

function limitLines(lines) {
  const hiddenCount = lines.length - MAX_ALERT_LINES;
  return [...lines.slice(0, MAX_ALERT_LINES), hiddenCount > 0 && `${formatCount(hiddenCount)} more are in the job report.`];
}

// Green means that the job's model is the promoted one now.
function createPromotionAlert({ last_version: version, promotion, is_trial: isTrial }, promotedVersion) {
  const create = (color, title) => createAlert(color, title, promotion.reason);
  if (version === promotedVersion) {
    return create("green", `Version ${version} is promoted${promotion.is_promoted ? "" : ", by an operator's decision"}`);
  }
  if (promotion.is_unchanged) return create("blue", "The job left the promoted model unchanged");
  if (!promotion.is_promoted) return create(isTrial ? "blue" : "red", `Version ${version} was not promoted`);
  return promotedVersion < version
    ? create("orange", `Version ${version} was rolled back; version ${promotedVersion} is promoted`)
    : create("blue", `Version ${version} was promoted; version ${promotedVersion} has replaced it`);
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
    const missing = running.missing_members.length && `Missing: ${formatNames(running.missing_members)}`;
    alerts.push(createAlert("orange", `Job ${running.job.job_id} is waiting`, running.waiting_reason, missing));
  }
  setContent("alerts", ...alerts);
}

function renderJobAlerts({ status, report, points, unknown_job: unknownJob, promoted_version: promotedVersion }) {
  const alerts = [];
  const job = status?.job;
  if (unknownJob !== null) {
    alerts.push(createAlert("red", `This replica has no job ${unknownJob}`, "Select a job in the table."));
  }
  if (job?.reason) alerts.push(createAlert(STATE_COLORS[job.state], `Job ${job.state}`, job.reason));
  if (job?.promotion) alerts.push(createPromotionAlert(job, promotedVersion));
  const tableFindings = report?.table_findings ?? [];
  if (tableFindings.length) {
    const hasFault = tableFindings.some((finding) => finding.is_fault);
    alerts.push(createAlert(hasFault ? "red" : "orange", `The held-out table has ${hasFault ? "a fault" : "findings"}`,
      ...limitLines(tableFindings.toSorted((a, b) => b.is_fault - a.is_fault).map((finding) => finding.text))));
  }
  if (points.some((point) => getScreeningMode(point).isReduced)) {
    alerts.push(createAlert("orange", "Some versions had reduced screening",
      "With only two replicas available, screening sees only large groups, and members keep their last weights."));
  }
  const declines = Object.entries(status?.declined_members ?? {}).map(([name, reason]) => `${name}: ${reason}`);
  if (declines.length) alerts.push(createAlert("orange", "Members that declined the job", ...limitLines(declines)));
  const names = (report?.members ?? []).filter((member) => member.needs_attention).map((member) => member.name);
  if (names.length) {
    const title = `Members that need attention: ${formatCount(names.length)} of ${formatCount(report.members.length)}`;
    alerts.push(createAlert("orange", title, createElement("a", { href: "#members" }, formatNames(names))));
  }
  setContent("job-alerts", ...alerts);
}
