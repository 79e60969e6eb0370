// Banners. Those about the cluster and the running jobs stay on the screen, whichever job is selected.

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

// Returns the job's most recently promoted version and the version that replaced it, if any.
function findLastPromotion(job, promotedVersions) {
  const index = promotedVersions.findLastIndex((version) => job.start_version < version && version <= job.last_version);
  return index < 0 ? [] : promotedVersions.slice(index, index + 2);
}

// Green means that the job's model is the promoted one now.
function createPromotionAlerts({ status: { job }, report, promoted_versions: promotedVersions, promoted_auc: promotedAuc }) {
  const { last_version: lastVersion, promotion, is_trial: isTrial } = job;
  const [version, successor] = findLastPromotion(job, promotedVersions);
  const [previous, current] = [promotedVersions.at(-2), promotedVersions.at(-1)];
  const describeRollback = (withdrawn) => `Version ${withdrawn} was rolled back; version ${current} is promoted`;
  const alerts = previous > current && previous !== version ? [createAlert("orange", describeRollback(previous))] : [];
  const manual = report?.manual_promotions.findLast((item) => item.version === version);
  const lines = [
    manual && `${manual.operator} promoted version ${version} at ${formatTime(manual.promoted_at)}.`,
    manual && !successor && promotedAuc !== null && `Its held-out AUC is ${formatScore(promotedAuc)}.`,
    promotion && `${version && version !== lastVersion ? `The job's decision on version ${lastVersion}: ` : ""}${promotion.reason}`,
  ];
  const addAlert = (color, title) => alerts.push(createAlert(color, title, ...lines));
  if (successor < version) addAlert("orange", describeRollback(version));
  else if (successor) addAlert("blue", `Version ${version} was promoted; version ${successor} has replaced it`);
  else if (version) {
    const isAutomatic = promotion?.is_promoted && version === lastVersion;
    addAlert("green", `Version ${version} is promoted${isAutomatic ? "" : ", by an operator's decision"}`);
  } else if (promotion?.is_unchanged) addAlert("blue", "The job left the promoted model unchanged");
  else if (promotion) addAlert(isTrial ? "blue" : "red", `Version ${lastVersion} was not promoted`);
  return alerts;
}

function getAttentionReason({ status, screening_findings: findings, detail }) {
  if (!["participated", "pending", "not_counted"].includes(status)) return status.replaceAll("_", " ");
  return `${findings.length || detail ? "screening" : "data"} findings`;
}

const createFilterLink = (filter, members) => createElement("a", { href: "#members", "data-filter": filter },
  `${filter}: ${formatNames(members.map((member) => member.name))}`);

function renderClusterAlerts({ replicas, models }) {
  const alerts = [];
  if (!replicas.some((replica) => replica.status?.is_serving)) {
    alerts.push(createAlert("red", "No leader is reachable", "No version can commit without a majority of the replicas."));
  }
  for (const { replica_id: replicaId, status } of replicas) {
    if (!status) alerts.push(createAlert("red", `Replica ${replicaId} is unreachable`));
    else if (status.log.detail) alerts.push(createAlert("orange", `Replica ${replicaId}`, status.log.detail));
  }
  for (const running of models.map((model) => model.running_evaluation ?? model.job_status)) {
    if (running?.job.state !== "running" || !running.waiting_reason) continue;
    const missing = running.missing_members.length && `Missing: ${formatNames(running.missing_members)}`;
    alerts.push(createAlert("orange", `${describeJob(running.job, models)} is waiting`, running.waiting_reason, missing));
  }
  setContent("alerts", ...alerts);
}

function renderJobAlerts(view) {
  const { status, report, points, unknown_job: unknownJob } = view;
  const alerts = [];
  const job = status?.job;
  if (unknownJob !== null) {
    alerts.push(createAlert("red", `This replica has no job ${unknownJob}`, "Select a job in the table."));
  }
  if (job?.reason) alerts.push(createAlert(STATE_COLORS[job.state], `Job ${job.state}`, job.reason));
  if (job?.state === "queued" && status.waiting_reason) alerts.push(createAlert("blue", `This job is ${status.waiting_reason}`));
  if (job) alerts.push(...createPromotionAlerts(view));
  if (job?.evaluation?.warning) {
    const { member_count: count, warning } = job.evaluation;
    alerts.push(createAlert("red", "Do not trust this evaluation until you know the cause", `It counted ${formatCount(count)} members. ${warning}`));
  }
  const tableFindings = report?.table_findings ?? [];
  if (tableFindings.length) {
    const hasFault = tableFindings.some((finding) => finding.is_fault);
    alerts.push(createAlert(hasFault ? "red" : "orange", `The held-out table has ${hasFault ? "a fault" : "findings"}`,
      ...limitLines(tableFindings.toSorted((a, b) => b.is_fault - a.is_fault).map((finding) => finding.text))));
  }
  const expiries = report?.certificate_warnings ?? [];
  if (expiries.length) alerts.push(createAlert("orange", "Certificates expire", ...expiries));
  if (points.some((point) => getScreeningMode(point).isReduced)) {
    alerts.push(createAlert("orange", "Some versions had reduced screening",
      "With only two replicas available, screening sees only large groups."));
  }
  const declines = Object.entries(status?.declined_members ?? {}).map(([name, reason]) => `${name}: ${reason}`);
  if (declines.length) alerts.push(createAlert("orange", "Members that declined the job", ...limitLines(declines)));
  const allMembers = report || view.evaluation ? listMembers(view) : [];
  const members = allMembers.filter((member) => member.needs_attention);
  if (members.length) {
    const title = `Members that need attention: ${formatCount(members.length)} of ${formatCount(allMembers.length)}`;
    alerts.push(createAlert("orange", title, ...[...Map.groupBy(members, getAttentionReason)].map((group) => createFilterLink(...group))));
  }
  const slowMembers = allMembers.filter((member) => member.is_slow);
  if (slowMembers.length) {
    const seconds = report.waiting_rounds.reduce((sum, round) => sum + round[1], 0).toFixed(1);
    const title = `${formatCount(report.waiting_rounds.length)} rounds waited ${seconds} s for slow members`;
    alerts.push(createAlert("orange", title, createFilterLink("slow", slowMembers)));
  }
  setContent("job-alerts", ...alerts);
}
