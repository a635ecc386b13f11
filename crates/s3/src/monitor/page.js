// Draws the status, and asks for it again every two seconds. Text only ever goes in as text.
"use strict";

const INTERVAL_MS = 2000, TIMEOUT_MS = 5000;
const HISTORY = 90; // Points in a graph.
const FEW_SETS = 3; // Up to here, servers are drawn large enough to be numbered.
const TIGHT = 0.85; // How full a disk may be before it is pointed out.
const SOON_S = 30 * 86400; // An index that will be full sooner than this is pointed out.
const LISTED = 50; // Servers or buckets in a list of those that need attention.
const LARGEST = 10; // Buckets in the list of the largest.

const past = { writes: [], reads: [] };
// The largest that each backlog has been since it was last empty, which progress is measured from.
const peaks = new Map();
let latest, chosenSet = null;

// ---- Pieces

const $ = id => document.getElementById(id);
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;
const running = nodes => nodes.filter(node => node.state !== "down");
const inState = (nodes, state) => nodes.filter(node => node.state === state).length;
const present = parts => parts.filter(Boolean);

function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...present(children.flat()));
  return element;
}

function bytes(value) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  let unit = 0;
  for (; value >= 999.95 && unit < units.length - 1; unit++) value /= 1000;
  return `${value.toFixed(unit ? 1 : 0)} ${units[unit]}`;
}

const bytesOrDash = value => value ? bytes(value) : "–";
const wait = us => us === null ? "–"
  : us < 1e6 ? `${(us / 1e3).toFixed(us < 1e4 ? 1 : 0)} ms` : `${(us / 1e6).toFixed(1)} s`;
const duration = s => s < 120 ? `${s} s`
  : s < 7200 ? `${Math.round(s / 60)} min` : s < 172800 ? `${Math.round(s / 3600)} h`
  : s < 63072000 ? `${Math.round(s / 86400)} days` : `${Math.round(s / 31536000)} years`;
const rate = (traffic, amount) => amount / (traffic.seconds || 1);
const figure = (value, note) => el("div", "figure", value, " ", el("small", "", note));
const pair = (name, value) => el("div", "pair", el("span", "faint", name), el("span", "", value));

function bar(fraction, tone = "") {
  const filled = el("div");
  filled.style.width = `${100 * Math.min(1, fraction)}%`;
  return el("div", `bar ${tone}`, filled);
}

function graph(values) {
  const svg = name => document.createElementNS("http://www.w3.org/2000/svg", name);
  const [frame, line, area] = ["svg", "polyline", "polygon"].map(svg);
  const [top, last] = [Math.max(...values, 1), values.length - 1];
  const points = values.map((value, at) => `${at},${10 - 8 * value / top}`).join(" ");
  frame.setAttribute("viewBox", `0 0 ${last || 1} 10`);
  frame.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", points);
  area.setAttribute("points", `0,10 ${points} ${last},10`);
  frame.append(area, line);
  return frame;
}

// A heading that starts with "<" is of a column of text, which is set to the left.
function rows(headings, cells) {
  const row = (tag, values) => el("tr", "", values.map((value, at) =>
    el(tag, headings[at].startsWith("<") ? "text" : "", value)));
  const names = headings.map(name => name.replace("<", ""));
  return [row("th", names), ...cells.map(values => row("td", values))];
}

// ---- The whole cluster

function tone(spare, nodes) {
  return spare <= 0 && inState(nodes, "up") < nodes.length ? "bad" : nodes.some(isUnwell) ? "warn" : "good";
}

function describeTolerance({ kind, count: domains, more_servers: more, worst }) {
  if (!domains) return `The loss of ${kind} ${worst} would leave too few servers`;
  const any = domains === 1 ? `Any one ${kind}` : `Any ${count(domains, kind)}`;
  return `${any}${more ? ` and ${count(more, "more server")}` : ""} may be lost`;
}

function drawVerdict(status, sets) {
  const { spare_failures: spare, nodes } = status;
  const worst = sets.find(set => set.spare_failures === spare);
  const isEven = sets.every(set => set.spare_failures === spare);
  const where = sets.length < 2 ? "" : isEven ? " in every set" : ` in set ${worst.id}`;
  const headline = status.lost_packs ? "Data has been lost"
    : spare > 0 ? `The data survives ${count(spare, "more failure")}${where}`
    : spare === 0 ? `The data may not survive another failure${where}`
    : `Too many servers have failed${where}`;
  const servers = present([
    `${inState(nodes, "up").toLocaleString("en")} of ${count(nodes.length, "server")} up`,
    ...["recovering", "down"].map(state => inState(nodes, state) && `${inState(nodes, state)} ${state}`),
    ...["full", "slow"].map(flag => sum(running(nodes), flag) && `${sum(running(nodes), flag)} ${flag}`),
  ]);
  const ofSets = present(sets.map(set => set.problem));
  const problem = status.problem ?? status.refusing ?? ofSets.find(it => !it.startsWith("the drain waits for uploads"));
  const said = problem ?? ofSets[0];
  $("verdict").className = problem ? "bad" : tone(spare, nodes);
  $("verdict").replaceChildren(
    el("b", "", spare < 0 ? "!" : `${spare}`),
    el("div", "", el("strong", "", headline), el("p", "", servers.join(", ")),
      status.tolerance.map(tolerance => el("p", "", describeTolerance(tolerance))), said && el("div", "", said)));
  document.title = `${spare < 0 || problem ? "!" : spare} · Shardwright`;
}

function drawFlow(name, traffic) {
  const flow = traffic[name], perSecond = rate(traffic, flow.requests);
  const failed = flow.failures && el("span", "bad", `${flow.failures} failed in ${traffic.seconds} s`);
  $(name).replaceChildren(
    el("h2", "", name),
    figure(`${bytes(rate(traffic, flow.bytes))}/s`, `${perSecond.toFixed(perSecond < 10 ? 1 : 0)} a second`),
    pair("median, p99", `${wait(flow.p50_us)}, ${wait(flow.p99_us)}`),
    pair("failures", failed || "none"),
    graph(past[name]));
}

const fill = node => node.capacity_bytes && 1 - node.free_bytes / node.capacity_bytes;
const percent = fraction => `${Math.round(100 * fraction)}%`;

function indexRoom({ bytes: size, free_bytes: free, seconds_left: left }) {
  const outlook = left === null ? "not growing" : el("span", left < SOON_S ? "warn" : "", `full in ${duration(left)}`);
  return [pair("one voter's index", `${bytes(size)}, ${bytes(free)} free`), pair("at the recent rate", outlook)];
}

function drawDisk({ nodes, live_bytes: live, index_bytes: indexes, index, capacity_bytes: total, free_bytes: free }, sets) {
  const disk = sum(nodes, "disk_bytes"), fullest = Math.max(0, ...running(nodes).map(fill));
  const [largestSet] = [...sets].sort((a, b) => b.live_bytes - a.live_bytes);
  const copies = nodes.filter(node => node.set === largestSet?.id).length || nodes.length;
  $("disk").replaceChildren(
    el("h2", "", "disk"),
    live ? figure(`${(disk / live).toFixed(disk < 100 * live ? 2 : 0)}×`, `full copies: ${copies}×`) : figure("Empty"),
    pair("live values", bytes(live)), pair("on disk", bytes(disk)),
    pair("of which the index", bytes(indexes) + (live ? ` (${(indexes / live).toFixed(2)}×)` : "")),
    pair("room", `${bytes(free)} free of ${bytes(total)}`),
    pair("fullest disk", percent(fullest)), bar(fullest, fullest > TIGHT ? "warn" : ""),
    ...index ? indexRoom(index) : []);
}

function backlog(name, left, seconds) {
  peaks.set(name, left && Math.max(left, peaks.get(name) ?? 0));
  if (!left) return [pair(name, "nothing left")];
  const text = `${bytes(left)} left${seconds ? `, ${duration(seconds)}` : ""}`;
  return [pair(name, text), bar(1 - left / peaks.get(name))];
}

function drawUpkeep(status, sets) {
  const nodes = running(status.nodes), repair = sum(nodes, "repair_bytes");
  const draining = sets.filter(set => set.phase === "draining");
  const down = inState(status.nodes, "down");
  const isRepairing = repair && (inState(nodes, "recovering") || nodes.some(node => node.repair_seconds));
  $("upkeep").replaceChildren(
    el("h2", "", "upkeep"),
    figure(status.problem ? "Stopped" : status.settled ? (down ? "Degraded" : "Settled")
      : isRepairing ? "Repairing" : draining.length ? "Draining" : "Settling"),
    ...down ? [pair("repair waits for", count(down, "server"))] : [],
    ...backlog("repair", repair, Math.max(0, ...nodes.map(node => node.repair_seconds))),
    ...backlog("pruning", sum(nodes, "reclaim_bytes")),
    ...draining.flatMap(set => backlog(`drain of set ${set.id}`, set.live_bytes)));
}

// ---- Sets and servers

function isUnwell(node) {
  return node.state !== "up" || node.full || node.index_full || node.waits_for_room || node.slow;
}

function notes(node) {
  const isRunning = node.state !== "down";
  return present([
    node.id === latest.leader && "leader",
    node.fault,
    node.cut_off_from?.length && `no link to ${node.cut_off_from.join(" ")}`,
    isRunning && node.full && "disk full",
    isRunning && node.index_full && "no room for keys",
    isRunning && node.waits_for_room && `waits for room: ${node.waits_for_room}`,
    isRunning && node.slow && "slow",
    node.incarnation > 1 && `incarnation ${node.incarnation}`,
    node.damaged_shares && `${count(node.damaged_shares, "damaged share")} found`,
    node.unapplied_writes && `${count(node.unapplied_writes, "write")} may be lost`,
    node.unreadable_files && count(node.unreadable_files, "unreadable file"),
    node.drives.length && `${node.drives.filter(drive => drive.state === "up").length} of ${node.drives.length} drives up`,
  ]);
}

function cell(node) {
  const mark = node.state !== "up" ? "" : isUnwell(node) ? "unwell" : node.id === latest.leader ? "leader" : "";
  const square = el("i", `cell ${node.state} ${mark}`.trim(), `${node.id}`);
  square.title = `server ${node.id}: ${[node.state, ...notes(node)].join(", ")}`;
  return square;
}

function setCells(set) {
  const nodes = latest.nodes.filter(node => node.set === set.id), { traffic } = set;
  const spare = set.spare_failures;
  return [
    `${set.id}`,
    el("div", "cells", nodes.map(cell)),
    el("b", tone(spare, nodes), spare < 0 ? `${-spare} over` : `${spare}`),
    ...[set.live_bytes, sum(nodes, "disk_bytes")].map(bytesOrDash),
    ...["repair_bytes", "reclaim_bytes"].map(field => bytesOrDash(sum(running(nodes), field))),
    traffic.writes.requests ? `${bytes(rate(traffic, traffic.writes.bytes))}/s` : "–",
    wait(traffic.writes.p99_us),
    set.problem && !set.problem.startsWith("the drain") ? el("span", "bad", set.lost_packs ? "data lost"
      : set.problem.startsWith("no majority") ? "no majority" : set.unreachable_packs ? "data unreachable" : "disks lost")
      : set.phase === "draining" ? el("span", "warn", "draining")
      : set.phase === "voting" ? "votes, holds no values" : set.id === latest.voting_set ? "votes" : "",
  ];
}

function drawSets(sets) {
  const headings = ["set", "<servers", "may lose", "live", "disk", "to repair", "to prune", "writes", "p99", ""];
  const [head, ...body] = rows(headings, sets.map(setCells));
  body.forEach((row, at) => {
    if (sets.length < 2) return;
    row.tabIndex = 0;
    row.classList.toggle("chosen", sets[at].id === chosenSet);
    row.onclick = () => {
      chosenSet = chosenSet === sets[at].id ? null : sets[at].id;
      draw();
      if (chosenSet !== null) $("servers").scrollIntoView({ block: "nearest" });
    };
    row.onkeydown = event => void (event.key === "Enter" && row.click());
  });
  $("sets").className = sets.length <= FEW_SETS ? "few" : "";
  $("sets").replaceChildren(head, ...body);
}

const locationFields = () => ["zone", "rack", "host"].filter(field => latest.nodes.some(node => node[field]));

function serverCells(node) {
  const isRunning = node.state !== "down";
  const repair = node.repair_seconds ? `${bytes(node.repair_bytes)}, ${duration(node.repair_seconds)}`
    : bytesOrDash(node.repair_bytes);
  return [
    `${node.id}`, `${node.set}`, ...locationFields().map(field => node[field] || "–"),
    el("span", { up: "good", recovering: "warn", down: "bad" }[node.state], node.state),
    bytesOrDash(node.disk_bytes), node.capacity_bytes ? percent(fill(node)) : "–",
    isRunning ? repair : "–", isRunning ? bytesOrDash(node.reclaim_bytes) : "–",
    notes(node).join(", "),
  ];
}

function drawServers(nodes) {
  const needsCare = node => isUnwell(node) || node.damaged_shares || node.unreadable_files || node.unapplied_writes;
  const isAll = chosenSet === null && latest.sets.length < 2;
  const wanted = isAll ? [...nodes].sort((a, b) => !needsCare(a) - !needsCare(b))
    : nodes.filter(chosenSet === null ? needsCare : node => node.set === chosenSet);
  const shown = isAll || chosenSet !== null ? wanted : wanted.slice(0, LISTED);
  const title = isAll ? "Servers" : chosenSet === null ? "Servers that need attention" : `Servers of set ${chosenSet}`;
  const headings = ["server", "set", ...locationFields().map(field => `<${field}`), "<state", "disk", "used", "to repair", "to prune", "<"];
  $("servers").replaceChildren(...present([
    el("h2", "", title),
    shown.length && el("table", "", rows(headings, shown.map(serverCells))),
    !shown.length && el("div", "faint", "None. Choose a set to see its servers."),
    shown.length < wanted.length && el("div", "faint", `And ${wanted.length - shown.length} more. Choose a set to see its servers.`),
  ]));
}

// ---- Drives

// Lists the drives that are not up, or all those of the chosen set. A few drives are always listed.
function drawDrives(nodes) {
  const all = nodes.flatMap(node => node.drives.map(drive => ({ ...drive, node })));
  const isAll = chosenSet !== null || all.length <= LISTED;
  const wanted = all.filter(drive => chosenSet !== null ? drive.node.set === chosenSet : isAll || drive.state !== "up");
  if (!wanted.length) return $("drives").replaceChildren();
  const cells = drive => [
    `${drive.node.id}`, drive.path,
    el("span", { up: "good", failed: "bad" }[drive.state] ?? "warn", drive.state),
    ...[drive.disk_bytes, drive.free_bytes, drive.capacity_bytes].map(bytesOrDash), drive.problem ?? "",
  ];
  $("drives").replaceChildren(
    el("h2", "", isAll ? "Drives" : "Drives that are not up"),
    el("table", "", rows(["server", "<drive", "<state", "shares", "free", "size", "<"], wanted.map(cells))));
}

// ---- Buckets

// A quota counts old versions and unfinished uploads too.
const allBytes = bucket => bucket.bytes + bucket.version_bytes + bucket.upload_bytes;
const allObjects = bucket => bucket.objects + bucket.versions + bucket.uploads;

// How much it has used of the limit that it is nearest to.
function quotaCell(bucket) {
  const limits = [[allBytes(bucket), bucket.quota.bytes, bytes], [allObjects(bucket), bucket.quota.objects, n => count(n, "object")]];
  const shares = limits.filter(([, most]) => most !== null).map(([used, most, text]) => [most ? used / most : 1, text(most)]);
  const [share, limit] = shares.sort((a, b) => b[0] - a[0])[0] ?? [];
  return limit && el("span", share >= 1 ? "bad" : share > TIGHT ? "warn" : "", `${Math.floor(100 * share)}% of ${limit}`);
}

function drawBuckets(buckets) {
  if (!buckets?.length) return $("buckets").replaceChildren();
  const largest = [...buckets].sort((a, b) => allBytes(b) - allBytes(a));
  const tight = new Set(largest.filter(bucket => quotaCell(bucket)?.className).slice(0, LISTED));
  const isListed = (bucket, rank) => rank < LARGEST || tight.has(bucket);
  const rest = largest.filter((bucket, rank) => !isListed(bucket, rank));
  const amount = (number, size) => group => sum(group, number) && `${bytes(sum(group, size))} in ${sum(group, number).toLocaleString("en")}`;
  // A column that no bucket has anything for is left out.
  const columns = [
    ["objects", group => sum(group, "objects").toLocaleString("en")],
    ["size", group => bytes(sum(group, "bytes"))],
    ["old versions", amount("versions", "version_bytes")],
    ["unfinished uploads", amount("uploads", "upload_bytes")],
    ["quota", group => group !== rest && quotaCell(group[0])],
  ].filter(([, cell]) => buckets.some(bucket => cell([bucket])));
  const cells = (name, group) => [name, ...columns.map(([, cell]) => cell(group) || "–")];
  $("buckets").replaceChildren(
    el("h2", "", "Buckets"),
    el("table", "", rows(["<bucket", ...columns.map(([heading]) => heading)], present([
      ...largest.filter(isListed).map(bucket => cells(bucket.name, [bucket])),
      rest.length && cells(count(rest.length, "smaller bucket"), rest),
    ]))));
}

// ---- Keeping current

function draw() {
  const { leader, position, nodes, traffic, spare_failures } = latest;
  // A server that is still starting knows of no sets but its own.
  const own = { id: nodes[0]?.set ?? 0, live_bytes: 0, spare_failures, traffic };
  const sets = latest.sets.length ? latest.sets.filter(set => set.phase !== "removed") : [own];
  $("order").textContent =
    `${leader === null ? "no leader" : `server ${leader} leads`} · position ${position.toLocaleString("en")}`;
  drawVerdict(latest, sets);
  Object.keys(past).forEach(name => drawFlow(name, traffic));
  drawDisk(latest, sets);
  drawUpkeep(latest, sets);
  drawSets(sets);
  drawBuckets(latest.buckets);
  drawServers(nodes);
  drawDrives(nodes);
}

function start(status) {
  latest = status;
  for (const [name, values] of Object.entries(past)) {
    values.push(status.traffic[name].bytes);
    values.splice(0, values.length - HISTORY);
  }
  draw();
  document.body.className = "";
  $("age").dataset.time = new Date().toLocaleTimeString("en-GB");
  $("age").textContent = `as ${location.host} saw it at ${$("age").dataset.time}`;
  setTimeout(refresh, INTERVAL_MS);
}

async function refresh() {
  try {
    // Spelled out, because a relative address would inherit any password in the page's own.
    const address = `${location.origin}${location.pathname}?json`;
    const answer = await fetch(address, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!answer.ok) throw new Error(answer.statusText);
    start(await answer.json());
  } catch {
    document.body.className = "stale";
    document.title = "? · Shardwright";
    $("age").textContent = `${location.host} has not answered since ${$("age").dataset.time}; try another server`;
    setTimeout(refresh, INTERVAL_MS);
  }
}
