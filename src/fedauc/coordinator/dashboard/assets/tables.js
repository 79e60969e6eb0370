// The tables of members, jobs, replicas and thresholds, and the job's lineage.

const MAX_MEMBER_ROWS = 200;
const STATE_COLORS = {
  queued: "blue", running: "blue", finished: "green", failed: "red", cancelled: "orange",
  leader: "green", follower: "blue", unreachable: "red",
  participated: "green", counted: "green", pending: "blue", declined: "red", excluded: "red",
};
const PHASES = {
  prepare: "Opening the round", collect: "Members compute and upload, and read their files in the first round",
  decide: "Screening", sum: "The masked sum", step: "The optimizer's step, or the growth of rules", snapshot: "Preparing the next round",
  evaluate: "Scoring the held-out table", parent_commit: "Replicating the previous version, during the other phases",
};

const createStateBadge = (state) => createBadge(state.replaceAll("_", " "), STATE_COLORS[state] ?? "orange");
const describePromotedVersion = (version) => version ? `version ${version} is promoted` : "no version is promoted";

function describeJob(job, models) {
  return `Job ${job.job_id}${job.model_name !== "default" || models.length > 1 ? ` of model ${job.model_name}` : ""}`;
}

// Keeps the page's other query parameters.
function createQuery(name, value) {
  const parameters = new URLSearchParams(location.search);
  parameters.set(name, value);
  return `?${parameters}`;
}

function describeScreeningFinding(finding) {
  const { first_version: first, last_version: last, version_count: count } = finding;
  const versions = first === last ? `version ${first}` : `${formatCount(count)} versions from ${first} to ${last}`;
  return `Screening ${finding.action} it in ${versions}: ${finding.reason}`;
}

// Returns the members of a training job or an evaluation, each with the fields of a `MemberOutcome`.
function listMembers({ status, report, evaluation }) {
  if (evaluation) {
    return evaluation.members.map((member) => ({
      ...member, data_findings: [], screening_findings: [],
      detail: member.detail || (member.status === "missing" ? "did not answer" : ""),
      needs_attention: member.status !== "counted",
    }));
  }
  const hasEnded = !["queued", "running"].includes(status.job.state);
  return report.members.map((member) => member.status === "pending" && hasEnded ? { ...member, status: "not_counted" } : member);
}

// Returns the member's status, and what screening did in only some versions.
function listOutcomes({ status, screening_findings: findings, is_slow: isSlow }) {
  return [status.replaceAll("_", " "), ...isSlow ? ["slow"] : [], ...findings.filter(({ action }) => action !== status).map(({ action, version_count: count }) =>
    `${action} in ${formatCount(count)} ${count === 1 ? "version" : "versions"}`)];
}

function createOutcomeBadges(member) {
  const [status, ...actions] = listOutcomes(member);
  if (!actions.length) return createStateBadge(member.status);
  const color = STATE_COLORS[member.status] === "red" ? "red" : "orange";
  return createLines([createBadge(status, color), ...actions.map((action) => createBadge(action, "orange"))]);
}

function listFindings(member) {
  return [
    !member.screening_findings.some(({ action }) => action === member.status) && member.detail,
    ...member.data_findings.filter(({ text }) => !member.detail.includes(text))
      .map(({ text, is_steady: isSteady }) => `Data${isSteady ? ", as in earlier jobs" : ""}: ${text}`),
    ...member.screening_findings.map(describeScreeningFinding),
  ].filter(Boolean);
}

function createMemberRow(member, isEvaluation) {
  const findings = listFindings(member);
  return [
    member.name,
    createOutcomeBadges(member),
    member.row_counts?.map(formatCount).join(" / ") ?? "",
    ...isEvaluation ? [] : [
      member.class_weights.map(formatRate).join(" / "), formatCount(member.update_count), formatDigest(member.data_digest),
    ],
    findings.length ? createLines(findings) : "",
  ];
}

function renderMembers(view) {
  if (!view.report && !view.evaluation) return setContent("members", createNote("The job's records have not been read yet."));
  const filter = document.getElementById("member-filter").value.trim().toLowerCase();
  const getRank = (member) =>
    4 * Boolean(member.detail) + 2 * (member.needs_attention || Boolean(member.is_slow)) + Boolean(member.screening_findings.length);
  const members = listMembers(view)
    .filter((member) => [member.name, ...listOutcomes(member), member.needs_attention ? getAttentionReason(member) : "", ...listFindings(member)]
      .some((text) => text.toLowerCase().includes(filter)))
    .sort((a, b) => getRank(b) - getRank(a));
  const isEvaluation = Boolean(view.status.job.evaluated_version);
  const table = createTable(
    ["Member", "Outcome", "Rows, fraud / legitimate", ...isEvaluation ? [] : ["Weight", "Updates", "Data digest"], "Findings"],
    members.slice(0, MAX_MEMBER_ROWS).map((member) => createMemberRow(member, isEvaluation)),
    "No member matches the filter.",
  );
  const note = `These are the first ${MAX_MEMBER_ROWS} of ${formatCount(members.length)} members. The filter finds the others.`;
  setContent("members", table, members.length > MAX_MEMBER_ROWS ? createNote(note) : "");
}

function createAucChange(promotion) {
  if (!promotion?.auc_difference) return "";
  const { value, low, high } = promotion.auc_difference;
  const color = high < 0 ? "red" : low > 0 ? "green" : "";
  return createLines([
    createElement("span", { class: color }, `${formatSigned(value)} from version ${promotion.baseline_version}`),
    createNote(`95% interval ${formatSigned(low)} to ${formatSigned(high)}`),
  ]);
}

function createPromotionBadge(job, promotedVersions) {
  const [version, successor] = findLastPromotion(job, promotedVersions);
  if (successor) return successor < version ? createBadge("rolled back", "orange") : createNote("formerly promoted");
  if (version) return createBadge(`version ${version} is promoted`, "green");
  if (job.promotion?.is_unchanged) return createNote("unchanged");
  if (job.is_trial) return createNote(job.evaluated_version ? "evaluation" : "trial");
  return job.promotion ? createBadge("not promoted", "red") : "";
}

function renderModels({ models }) {
  document.getElementById("models-section").hidden = !models.length;
  const createJobLine = (id, ...children) => createElement("span", {},
    createElement("a", { href: `?job=${id}` }, `job ${id}`), ...children.flatMap((child) => [" ", child]));
  setContent("models", createTable(
    ["Model", "Members", "Version", "Promoted version", "Last training job", "Its promotion", "Its held-out AUC", "Queue"],
    models.map(({ summary, promoted_versions: promotedVersions, job_status: status, running_evaluation: evaluation, promoted_auc: auc }) => {
      const job = status?.job;
      const queue = [
        evaluation && createJobLine(evaluation.job.job_id, createBadge("running evaluation", "blue")),
        ...summary.queued_job_ids.map((id) => createJobLine(id, createStateBadge("queued"))),
      ];
      const isResultHidden = summary.has_retrain_failed && (!job || job.is_trial || job.state === "running");
      return [
        summary.name,
        formatCount(summary.member_count),
        summary.version || "none",
        createLines([
          summary.promoted_version ?? "none", auc !== null && createNote(`held-out AUC ${formatScore(auc)}`),
          isResultHidden && createBadge("last retrain failed or was refused", "red"),
        ]),
        job ? createJobLine(job.job_id, createStateBadge(job.state)) : "none",
        job ? createPromotionBadge(job, promotedVersions) : "",
        job && job.holdout_auc !== null ? createLines([job.holdout_auc.toFixed(4), createNote(`version ${job.last_version}`)]) : "",
        queue.some(Boolean) ? createLines(queue) : "",
      ];
    }),
    "",
  ));
}

// Job IDs count from 1 without gaps.
function renderJobPages({ jobs, job_count: jobCount }) {
  if (jobs.length >= jobCount) return setContent("job-pages");
  const [first, last] = [jobs.at(-1).job_id, jobs[0].job_id];
  const createPageLink = (text, lastId) => createElement("a", { href: `${createQuery("last", lastId)}#jobs-section` }, text);
  setContent("job-pages",
    createNote(`These are jobs ${formatCount(first)} to ${formatCount(last)} of ${formatCount(jobCount)}.`),
    last < jobCount ? createPageLink("Newest jobs", "") : "",
    first > 1 ? createPageLink("Older jobs", first - 1) : "");
}

function renderJobs({ jobs, status, models, promoted_versions: promotedVersions }) {
  const getPromotedVersions = (job) =>
    models.find((model) => model.summary.name === job.model_name)?.promoted_versions ?? promotedVersions;
  const modelColumn = (value) => models.length > 1 ? [value] : [];
  const selected = [status?.job, ...jobs].find((job) => job && !job.evaluated_version);
  function createAuc(job) {
    if (job.evaluation) {
      const members = describeMemberShare(job.evaluation, job.member_count) || "the members";
      return createLines([
        job.evaluation.auc.toFixed(4), createNote(`version ${job.evaluated_version} at ${members}`),
        job.evaluation.warning && createBadge("do not trust", "red"),
      ]);
    }
    if (job.holdout_auc === null) return "";
    const digest = job.table_digests.holdout;
    const isSameTable = digest === selected.table_digests.holdout;
    const table = digest ? `${isSameTable ? "held-out table" : "another table,"} ${digest.slice(0, 8)}` : "unknown table";
    return createLines([job.holdout_auc.toFixed(4), digest && isSameTable ? createNote(table) : createBadge(table, "orange")]);
  }
  setContent("jobs", createTable(
    ["Id", ...modelColumn("Model"), "Name", "State", "Versions", "AUC", "AUC change on the same rows", "Promotion", "Submitted"],
    jobs.map((job) => [
      job.job_id,
      ...modelColumn(job.model_name),
      embeddedView ? job.name : createElement("a", { href: createQuery("job", job.job_id), "aria-current": job.job_id === status?.job.job_id }, job.name),
      createStateBadge(job.state),
      job.last_version > job.start_version ? `${job.start_version + 1}–${job.last_version}` : "none",
      createAuc(job),
      createAucChange(job.promotion),
      createPromotionBadge(job, getPromotedVersions(job)),
      formatTime(job.submitted_at),
    ]),
    "No job has been submitted.",
  ));
}

function renderPhases({ report }) {
  const phases = Object.entries(report?.phase_seconds ?? {});
  const max = phases.reduce((sum, [, seconds]) => sum + seconds, 0);
  setContent("phases", createTable(["Phase", "Seconds", "Share", "Work"], phases.map(([name, seconds]) =>
    [name, seconds.toFixed(1), createElement("progress", { value: seconds, max, "aria-label": name }), PHASES[name] ?? ""]), "No committed version yet."));
}

function renderServedVersions({ replicas }) {
  const groups = replicas.find((replica) => replica.status?.is_serving)?.status.serving_groups ?? [];
  document.getElementById("serving-section").hidden = !groups.length || Boolean(embeddedView);
  setContent("serving", createTable(["Model", "Version", "Candidate", "Members", "Names"], groups.map(({ served, ...group }) =>
    [group.model_name, served ? served.version || "none" : "not reported", served?.candidate_version || "", formatCount(group.member_count), group.member_names]), ""));
}

function createReplicaVersions({ version, model_versions: versions }) {
  if (Object.keys(versions).every((name) => name === "default")) return version;
  return createLines(Object.entries(versions).map(([name, value]) => `${name}: ${value}`));
}

function renderReplicas({ replicas }) {
  setContent("replicas", createTable(
    ["Id", "Role", "Term", "Version", "Members", "Workers"],
    replicas.map(({ replica_id: replicaId, status }) => status
      ? [replicaId, createStateBadge(status.log.role), status.log.term, createReplicaVersions(status), status.is_serving ? status.connected_member_count : "", status.worker_pids.length]
      : [replicaId, createStateBadge("unreachable"), "", "", "", ""]),
  ));
}

function getScreeningMode({ leader, helper, screener }) {
  if (helper === null) return { text: "not masked", color: "orange" };
  if (helper === leader) return { text: "one replica reads updates", color: "orange" };
  if (helper === screener) return { text: "large groups only", color: "orange", isReduced: true };
  return { text: "full", color: "green" };
}

function renderRoles({ points, status }) {
  const runs = [];
  for (const point of points) {
    const run = runs.at(-1);
    if (run && ["leader", "helper", "screener"].every((role) => run[role] === point[role])) run.last = point.version;
    else runs.push({ ...point, last: point.version });
  }
  const rows = runs.map((run) => {
    const { text, color } = getScreeningMode(run);
    const versions = run.last > run.version ? `${run.version}–${run.last}` : run.version;
    return [versions, run.leader, run.helper ?? "", run.screener ?? "", createBadge(text, color)];
  });
  const isSample = status && points.length < status.job.last_version - status.job.start_version;
  setContent("roles",
    createTable(["Versions", "Leader", "Helper", "Screener", "Screening"], rows, "No committed version yet."),
    isSample ? createNote(`From a sample of ${formatCount(points.length)} versions; a short change can be missing.`) : "");
}

function renderThresholds({ newest }) {
  setContent("thresholds", createTable(
    ["False positive rate", "Alert above score", "Recall"],
    (newest?.metrics.thresholds ?? []).map((item) =>
      [formatRate(item.false_positive_rate), item.score.toPrecision(7), formatPercent(item.recall)]),
    "There are no thresholds.",
  ));
}

function listSettings(settings, prefix = "") {
  return Object.entries(settings).flatMap(([key, value]) => value && typeof value === "object" && !Array.isArray(value)
    ? listSettings(value, `${prefix}${key}.`)
    : [[prefix + key, value === null ? "" : JSON.stringify(value)]]);
}

function renderLineage({ status, newest, report, evaluation }) {
  if (!status) return;
  const { job } = status;
  if (job.evaluated_version) {
    setContent("lineage", createDefinitionList([
      ["Evaluated version", job.evaluated_version], ["Weights digest", evaluation?.weights_digest], ["Margin", evaluation?.margin],
    ]));
    return setContent("settings", evaluation ? createDefinitionList(listSettings(evaluation.settings)) : createNote("There is no result."));
  }
  const manualPromotions = (report?.manual_promotions ?? []).map((item) =>
    `Version ${item.version} by ${item.operator}, ${formatTime(item.promoted_at)}`);
  const ignoredColumns = Object.entries(job.ignored_columns).map(([name, reason]) => `${name}: ${reason}`);
  setContent("lineage", createDefinitionList([
    ["Start", job.parent_version ? `Warm start from version ${job.parent_version}` : job.started_at !== null && "Cold start"],
    ["Version digest", newest?.digest],
    ["Held-out table", job.table_digests.holdout],
    ["Reference table", job.table_digests.reference],
    ["Software", report?.software_version],
    ["Boosting", report?.boosting?.description],
    ["Margin", report?.margin],
    ["Manual promotions", manualPromotions.length && createLines(manualPromotions)],
    ["Feature columns", report?.feature_columns.join(", ")],
    ["Columns in use", report?.used_columns.length < report?.feature_columns.length && report.used_columns.join(", ")],
    ["Ignored columns", ignoredColumns.length && createLines(ignoredColumns)],
  ]));
  setContent("settings", createDefinitionList(listSettings(report?.settings ?? {})));
}
