// Renders the status page. Data reaches the document only as text nodes and attribute values.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const MAX_LIST_ROWS = 100;
const MAX_PROBLEM_ROWS = 20;
/** With more hosts than this, each is a square instead of a card. */
const MAX_HOST_CARDS = 24;
/** As in the alert rule QvolDiskSpaceLow. */
const HIGH_FILL_LEVEL = 0.85;
const HOST_STATES = ["up", "draining", "full", "unreachable"];
const VOLUME_STATES = ["healthy", "rebuilding", "degraded", "unavailable", "unknown"];
const LATENCY_SERIES = [
  ["write", "p99"],
  ["write", "p50"],
  ["read", "p99"],
  ["read", "p50"],
];

let latestStatus;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatNoun = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatTime = (date) => date.toLocaleTimeString("en-GB");
const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function formatSize(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function formatAge(seconds) {
  const [minutes, hours] = [Math.floor(seconds / 60), Math.floor(seconds / 3600)];
  if (minutes === 0) return `${seconds}s`;
  if (hours === 0) return `${minutes}m ${seconds % 60}s`;
  return hours < 24 ? `${hours}h ${minutes % 60}m` : `${Math.floor(hours / 24)}d ${hours % 24}h`;
}

/** `parts` are [class name, amount] pairs. */
function createBar(parts, total) {
  const bar = createElement("div", "bar");
  for (const [className, amount] of parts.filter(([, amount]) => amount > 0)) {
    bar.appendChild(createElement("span", className)).style.width = `${(100 * amount) / total}%`;
  }
  return bar;
}

function createCard(title, figure, figureClass, ...details) {
  const figureElement = createElement("p", `figure ${figureClass}`, figure);
  return createElement("div", "panel", createElement("h2", "muted", title), figureElement, ...details);
}

/** Shows how many of the `parts` are in the first state. */
function createStateCard(title, parts) {
  const total = sumField(parts, 1);
  const [firstState, firstCount] = parts[0];
  const labels = parts
    .filter(([, count]) => count > 0)
    .map(([state, count]) => createElement("span", state, `${formatCount(count)} ${state}`));
  const figure = `${formatCount(firstCount)} ${firstState}`;
  return createCard(
    `${title} (${formatCount(total)})`,
    figure,
    "",
    createBar(parts, total),
    createElement("div", "legend", ...labels),
  );
}

function createStoreCard(store) {
  const age = store.state_age_seconds === null ? "" : `For ${formatAge(store.state_age_seconds)}. `;
  const [figure, figureClass, note] = !store.is_available
    ? ["Unavailable", "warning", "Volumes serve I/O without it."]
    : store.is_repairing
      ? ["Repairing", "info", "It is being refilled from the replicas."]
      : ["Available", "healthy", ""];
  return createCard(`Store (${store.kind})`, figure, figureClass, createElement("div", "legend", age + note));
}

function renderSummary({ hosts, volumes, store }) {
  const capacity = sumField(hosts, "capacity_bytes");
  const free = sumField(hosts, "free_bytes");
  const countHosts = (state) => hosts.filter((host) => host.state === state).length;
  getElement("summary").replaceChildren(
    createStateCard(
      "Volumes",
      VOLUME_STATES.map((state) => [state, volumes[state]]),
    ),
    createStateCard(
      "Hosts",
      HOST_STATES.map((state) => [state, countHosts(state)]),
    ),
    createCard(
      "Disk space",
      `${formatSize(free)} free`,
      "",
      createBar([["", capacity - free]], capacity),
      createElement("div", "legend", `${formatSize(capacity)} on the hosts that answer`),
    ),
    createStoreCard(store),
  );
}

function getVerdict({ volumes, problems }) {
  const unknown = volumes.unknown ? `, ${formatCount(volumes.unknown)} in an unknown state` : "";
  if (volumes.unavailable) return ["critical", `${formatNoun(volumes.unavailable, "volume")} unavailable${unknown}`];
  if (volumes.unknown) return ["critical", `${formatNoun(volumes.unknown, "volume")} in an unknown state`];
  if (problems.length === 0) return ["healthy", "Healthy"];
  const { severity } = problems[0];
  return [severity, severity === "critical" ? "Guests are affected" : "All volumes are writable"];
}

function renderVerdict(className, text) {
  Object.assign(getElement("verdict"), { className, textContent: text });
  document.title = `${text} · qvol`;
}

/** Returns rows for the first `limit` items, and one that counts the others. */
function listRows(items, limit, createRow) {
  const rows = items.slice(0, limit).map(createRow);
  if (items.length > limit) rows.push(createElement("li", "muted", `and ${formatCount(items.length - limit)} more`));
  return rows;
}

function renderList(id, rows, emptyText) {
  getElement(id).replaceChildren(...(rows.length ? rows : [createElement("li", "muted", emptyText)]));
}

/** Takes a problem, or a group of them. */
function createProblemRow({ severity, subject, age_seconds: age, cause, action, problem_count: count, subjects }) {
  const isGroup = count > 1;
  const others = isGroup && count > subjects.length ? ` and ${formatCount(count - subjects.length)} more` : "";
  const actionParts = action.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
  return createElement(
    "li",
    severity,
    createElement("span", "severity", severity),
    createElement("strong", "", isGroup ? subjects.join(", ") + others : subject),
    createElement("span", "muted", age === null ? "" : ` for ${formatAge(age)}`),
    createElement("p", "", cause),
    createElement("p", "muted", isGroup ? `→ for ${subject}: ` : "→ ", ...actionParts),
  );
}

function renderProblems({ problems, problem_groups: groups }) {
  const filter = getElement("filter").value.trim().toLowerCase();
  const isMatch = ({ subject, cause }) => `${subject} ${cause}`.toLowerCase().includes(filter);
  // A limit for each kind, so that the volumes of many dead hosts hide no other problem.
  const kinds = [...Map.groupBy(filter ? problems.filter(isMatch) : groups, (problem) => problem.kind).values()];
  const rowsPerKind = filter ? MAX_LIST_ROWS : Math.ceil(MAX_PROBLEM_ROWS / kinds.length);
  const rows = kinds.flatMap((kind) => listRows(kind, rowsPerKind, createProblemRow));
  const counts = `${formatNoun(problems.length, "problem")}, ${formatNoun(groups.length, "cause")}`;
  getElement("problem-count").textContent = problems.length ? counts : "";
  renderList("problems", rows, filter ? "No problem matches the filter." : "Nothing needs attention.");
}

function createVolumeRow(volume) {
  const { state, state_age_seconds: age, used_bytes: used } = volume;
  const space = used === null ? "No replica answers" : `${formatSize(used)} of ${formatSize(volume.size_bytes)} used`;
  const replicas = volume.replicas.map((replica) => `${replica.node} (${replica.fault ?? replica.state})`);
  return createElement(
    "li",
    state,
    createElement("span", "severity", state),
    createElement("strong", "", volume.name),
    createElement("span", "muted", age === null ? "" : ` for ${formatAge(age)}`),
    createElement("p", "", `${space}. Controller: ${volume.controller ?? "none"}. Writer: ${volume.writer ?? "none"}.`),
    createElement("p", "muted", replicas.join(", ")),
  );
}

async function searchVolumes() {
  const getText = () => getElement("volume-search").value.trim();
  const text = getText();
  let rows = [];
  if (text) {
    try {
      const { match_count: count, volumes } = await fetchJson(`v1/status/volumes?search=${encodeURIComponent(text)}`);
      rows = volumes.map(createVolumeRow);
      if (count > rows.length) rows.push(createElement("li", "muted", `and ${formatCount(count - rows.length)} more`));
    } catch (error) {
      rows = [createElement("li", "unknown", `The search failed (${error.message})`)];
    }
  }
  // The answer to an earlier text can arrive last.
  if (text === getText()) renderList("volumes", rows, text ? "No volume matches." : "Enter a name.");
}

function createDiskRow({ host, slot, state, used_bytes: used, capacity_bytes: capacity, level }) {
  const fill = capacity ? `${Math.floor(100 * level)}% of ${formatSize(capacity)}` : "unknown size";
  return createElement(
    "li",
    state === "up" && level > HIGH_FILL_LEVEL ? "full" : state,
    createElement("span", "", createElement("strong", "", host), ` disk ${slot}`),
    createBar([["", used]], capacity),
    createElement("span", "muted", state === "up" ? fill : `${fill}, ${state}`),
  );
}

function renderDisks({ hosts }) {
  const filter = getElement("disk-filter").value.trim().toLowerCase();
  const getLevel = (disk) => (disk.capacity_bytes ? disk.used_bytes / disk.capacity_bytes : 0);
  const disks = hosts
    .filter((host) => host.name.toLowerCase().includes(filter))
    .flatMap((host) => host.disks.map((disk) => ({ ...disk, host: host.name, level: getLevel(disk) })))
    .sort((a, b) => b.level - a.level);
  renderList("disks", listRows(disks, MAX_LIST_ROWS, createDiskRow), "None.");
}

function createImportRow({ volume, node, state, is_waiting_for_space: isWaiting, remaining_bytes: remaining }) {
  return createElement(
    "li",
    "",
    createElement("span", "", createElement("strong", "", volume), ` on ${node}`),
    createElement("span", "", isWaiting && state !== "blocked" ? "waiting for space" : state),
    createElement("span", "muted", `${formatSize(remaining)} left`),
  );
}

function renderImports({ imports }) {
  const remaining = formatSize(sumField(imports, "remaining_bytes"));
  const sorted = imports.toSorted((a, b) => (a.state === "waiting") - (b.state === "waiting"));
  getElement("import-panel").hidden = imports.length === 0;
  getElement("import-count").textContent = `${formatNoun(imports.length, "replica")}, ${remaining} left`;
  renderList("imports", listRows(sorted, MAX_LIST_ROWS, createImportRow), "None.");
}

function createResyncRow({ volume, node, size_bytes: size, progress }) {
  const scanned = Math.min(progress.scanned_bytes, size);
  const copied = `${Math.floor((100 * scanned) / size)}%, ${formatSize(progress.copied_bytes)} copied`;
  return createElement(
    "li",
    "rebuilding",
    createElement("span", "", createElement("strong", "", volume), ` → ${node}`),
    createBar([["", scanned]], size),
    createElement("span", "muted", progress.is_running ? copied : "waiting"),
  );
}

function renderResyncs({ resyncs }) {
  const runningCount = resyncs.filter((resync) => resync.progress.is_running).length;
  const counts = `${formatCount(runningCount)} running, ${formatCount(resyncs.length - runningCount)} waiting`;
  getElement("resync-count").textContent = resyncs.length ? counts : "";
  renderList("resyncs", listRows(resyncs, MAX_LIST_ROWS, createResyncRow), "None in progress.");
}

function createHostTile(host, isCompact) {
  const summary = `${host.state}, ${formatNoun(host.replica_count, "replica")}`;
  const space = host.free_bytes === null ? "" : `, ${formatSize(host.free_bytes)} free`;
  const tile = createElement("li", `host ${host.state}`);
  tile.title = `${host.name}: ${summary}${space}`;
  if (!isCompact) tile.append(createElement("strong", "", host.name), createElement("p", "muted", summary));
  return tile;
}

function renderRacks({ hosts }) {
  const isCompact = hosts.length > MAX_HOST_CARDS;
  const compareNames = new Intl.Collator("en", { numeric: true }).compare;
  const sorted = hosts.toSorted((a, b) => compareNames(a.rack, b.rack) || compareNames(a.name, b.name));
  const racks = [...Map.groupBy(sorted, (host) => host.rack)].map(([rack, members]) => {
    const downCount = members.filter((host) => host.state === "unreachable").length;
    const heading = createElement("h3", "", rack || "No rack label");
    if (downCount) heading.append(" ", createElement("span", "severity critical", `${downCount} unreachable`));
    const tiles = members.map((host) => createHostTile(host, isCompact));
    return createElement("div", "rack", heading, createElement("ul", "", ...tiles));
  });
  getElement("racks").className = isCompact ? "compact" : "";
  getElement("racks").replaceChildren(...racks);
}

/** Draws the percentiles on a logarithmic axis. An interval without requests is a gap. */
function createLatencyChart(samples, values) {
  const [width, height, left, top, bottom] = [getElement("latency").clientWidth, 190, 52, 8, 22];
  const minExponent = Math.floor(Math.log10(Math.min(...values)));
  const maxExponent = Math.max(minExponent + 2, Math.ceil(Math.log10(Math.max(...values))));
  const end = samples.at(-1).unix_time;
  const start = Math.min(samples[0].unix_time, end - 60);
  const getX = (time) => left + ((width - left - 2) * (time - start)) / (end - start);
  const getY = (exponent) => top + ((height - top - bottom) * (maxExponent - exponent)) / (maxExponent - minExponent);
  const chart = createSvgElement("svg", {
    viewBox: `0 0 ${width} ${height}`,
    role: "img",
    "aria-label": "Latency over time",
  });
  const addLabel = (x, y, anchor, text) =>
    chart.append(createSvgElement("text", { x, y, "text-anchor": anchor }, text));
  for (let exponent = minExponent; exponent <= maxExponent; exponent++) {
    const y = getY(exponent);
    const [shift, unit] = exponent < -3 ? [6, "µs"] : exponent < 0 ? [3, "ms"] : [0, "s"];
    chart.append(createSvgElement("line", { x1: left, x2: width, y1: y, y2: y }));
    addLabel(left - 8, y + 4, "end", `${10 ** (exponent + shift)} ${unit}`);
  }
  ["start", "middle", "end"].forEach((anchor, index) => {
    const time = start + ((end - start) * index) / 2;
    addLabel(getX(time), height - 4, anchor, formatTime(new Date(time * 1000)));
  });
  for (const [operation, percentile] of LATENCY_SERIES) {
    const getValue = (sample) => sample?.[operation][`${percentile}_seconds`];
    const segments = samples.map((sample, index) => {
      if (!getValue(sample)) return "";
      const point = `${getX(sample.unix_time)},${getY(Math.log10(getValue(sample)))}`;
      return getValue(samples[index - 1]) ? `L${point}` : `M${point}h0`;
    });
    chart.append(createSvgElement("path", { class: `${operation} ${percentile}`, d: segments.join("") }));
  }
  return chart;
}

function renderLatency(node, samples) {
  getElement("latency-source").textContent = `of NBD clients on ${node}`;
  const values = samples
    .flatMap(({ read, write }) => [read.p50_seconds, read.p99_seconds, write.p50_seconds, write.p99_seconds])
    .filter(Boolean);
  if (values.length === 0) {
    getElement("latency").replaceChildren(createElement("p", "muted", "No recent requests on this node."));
    return;
  }
  const { read, write } = samples.at(-1);
  const rates = `Now ${formatCount(write.requests_per_second)} writes/s and ${formatCount(read.requests_per_second)} reads/s`;
  getElement("latency").replaceChildren(createLatencyChart(samples, values), createElement("p", "legend", rates));
}

async function fetchJson(path) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

async function refreshPage() {
  const main = document.querySelector("main");
  try {
    const [status, samples] = await Promise.all([fetchJson("v1/status/recent"), fetchJson("v1/latency")]);
    latestStatus = status;
    renderVerdict(...getVerdict(status));
    for (const render of [renderSummary, renderProblems, renderImports, renderResyncs, renderRacks, renderDisks]) {
      render(status);
    }
    searchVolumes();
    renderLatency(status.node, samples);
    getElement("source").textContent = `As seen from ${status.node} at ${formatTime(new Date())}`;
    main.className = "";
  } catch (error) {
    // Old data must not pass for current data.
    renderVerdict("unknown", `This node does not answer (${error.message})`);
    main.className = "outdated";
  }
  // A hidden tab would have the node survey every host for nobody.
  const scheduleRefresh = () => setTimeout(document.hidden ? scheduleRefresh : refreshPage, POLL_INTERVAL_MS);
  scheduleRefresh();
}

getElement("host-legend").append(...HOST_STATES.map((state) => createElement("span", state, state)));
getElement("latency-legend").append(
  ...LATENCY_SERIES.map((series) => createElement("span", series.join(" "), series.join(" "))),
);
getElement("filter").addEventListener("input", () => latestStatus && renderProblems(latestStatus));
getElement("disk-filter").addEventListener("input", () => latestStatus && renderDisks(latestStatus));
getElement("volume-search").addEventListener("input", searchVolumes);
getElement("volume-search").value = new URLSearchParams(location.hash.slice(1)).get("volume") ?? "";
refreshPage();
