// Throughput and latency over time. The nodes supply the last half hour, and the page adds a reading each second.

import { $, count, duration, html, key, millis, svg } from "./text.js";

const SHORTEST_SPAN_MS = 60_000;
const LONGEST_SPAN_MS = 1_800_000;
/** Readings further apart than this are not joined: the page was hidden, or the node was down. */
const GAP_MS = 8_000;
/** A node that is less far behind counts as settled. */
const FAR_BEHIND_SECONDS = 10;
const DC_TONES = 6;
const MARGIN = { top: 8, right: 46, bottom: 18 };

const tone = (index) => `dc-${index % DC_TONES}`;

let history = [];

/** Replaces the readings with what the nodes remember. */
export function recall({ period_seconds: seconds, periods }) {
  const now = performance.now();
  history = periods.map(({ ended_seconds_ago: ago, reads, writes, datacenters: dcs, behind_seconds: behind }) => (
    { at: now - 1000 * ago, reads, writes, dcs, behind, lasts: 1000 * seconds }
  ));
}

export function drawCharts(overview) {
  const now = performance.now();
  const dcs = overview.datacenters.map(({ reads, writes }) => ({ reads, writes }));
  const behind = overview.datacenters.map((dc) => dc.behind_seconds);
  history = history.filter((reading) => now - reading.at < LONGEST_SPAN_MS);
  history.push({ at: now, reads: overview.reads, writes: overview.writes, dcs, behind, lasts: 0 });
  drawThroughput(overview);
  drawLatency(overview, "reads", 50);
  drawLatency(overview, "writes", 100);
  drawBehind(overview);
}

function drawThroughput({ reads, writes, datacenters }) {
  const isWhole = datacenters.every((dc) => dc.nodes.every((node) => node.vitals));
  $("#throughput h2 small").textContent = isWhole ? "" : "of the nodes that can be reached";
  const total = (reading) => reading.reads.per_second + reading.writes.per_second;
  const both = (field) => count(reads[field] + writes[field]);
  $("#throughput .figure").replaceChildren(both("per_second"), html("small", {}, "operations a second"));
  plot($("#throughput svg"), count, null, [
    { tone: "reads", value: total, filled: true },
    { tone: "writes", value: (reading) => reading.writes.per_second, filled: true },
  ]);
  $("#throughput .legend").replaceChildren(
    key("reads", "reads", count(reads.per_second)),
    key("writes", "writes", count(writes.per_second)),
    key("plain", "degraded", both("degraded_per_second")),
    key("plain", "refused", both("refused_per_second")),
  );
}

function drawLatency({ datacenters }, kind, limit) {
  const known = datacenters.map((dc) => dc[kind].p99_ms).filter((p99) => p99 !== null);
  const worst = known.length ? Math.max(...known) : null;
  const verdict = worst === null ? `no ${kind} just now` : `${worst > limit ? "over" : "within"} the ${limit} ms limit`;
  const figure = $(`#${kind} .figure`);
  figure.replaceChildren(millis(worst), html("small", {}, verdict));
  figure.classList.toggle("over", worst > limit);

  const line = (_, index) => ({ tone: tone(index), value: (reading) => reading.dcs[index]?.[kind].p99_ms ?? null });
  plot($(`#${kind} svg`), (ms) => `${count(ms)} ms`, limit, datacenters.map(line));
  $(`#${kind} .legend`).replaceChildren(...datacenters.map((dc, index) => key(tone(index), dc.name, millis(dc[kind].p99_ms))));
}

/** It is shown only while the history has a data center that was far behind. */
function drawBehind({ datacenters }) {
  $("#behind").hidden = !history.some(({ behind }) => behind.some((seconds) => seconds >= FAR_BEHIND_SECONDS));
  if ($("#behind").hidden) return;
  const line = (_, index) => ({ tone: tone(index), value: (reading) => reading.behind[index] ?? null });
  plot($("#behind svg"), duration, null, datacenters.map(line));
  const figure = ({ behind_seconds: behind, seconds_left: left }) =>
    behind === null ? "unreachable" : `${duration(behind)}${behind && left ? `, about ${duration(left)} to go` : ""}`;
  $("#behind .legend").replaceChildren(...datacenters.map((dc, index) => key(tone(index), dc.name, figure(dc))));
}

function plot(chart, label, limit, series) {
  const { width, height } = chart.getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const now = history.at(-1).at;
  const span = Math.max(SHORTEST_SPAN_MS, now - history[0].at);
  const highest = Math.max(limit ?? 10, ...series.flatMap((line) => history.map(line.value)));
  const top = roundUp(highest * 1.1);
  const x = (at) => right * (1 - (now - at) / span);
  const y = (value) => bottom - ((bottom - MARGIN.top) * value) / top;
  const rule = (value, kind) => [
    svg("line", { class: kind, x1: 0, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { class: kind, x: right + 6, y: y(value) + 4 }, label(value)),
  ];

  const clearOfLimit = (value) => limit === null || Math.abs(y(value) - y(limit)) > 12;
  const parts = [0, top / 2, top].filter(clearOfLimit).flatMap((value) => rule(value, "grid"));
  for (const { tone, value, filled } of series) {
    for (const run of runs(value)) {
      const d = `M${run.map((reading) => `${x(reading.at).toFixed(1)},${y(value(reading)).toFixed(1)}`).join("L")}`;
      if (filled) parts.push(svg("path", { class: `area ${tone}`, d: `${d}V${bottom}H${x(run[0].at)}Z` }));
      parts.push(svg("path", { class: `line ${tone}`, d: `${d}h0` }));
    }
  }
  if (limit !== null) parts.push(...rule(limit, "limit"));
  parts.push(
    svg("text", { x: 0, y: height - 3 }, `${duration(Math.round(span / 1000))} ago`),
    svg("text", { x: right, y: height - 3, "text-anchor": "end" }, "now"),
  );
  chart.replaceChildren(...parts);
}

/** The stretches of the history in which a value is known without a break. */
function runs(value) {
  const found = [[]];
  for (const reading of history) {
    const last = found.at(-1).at(-1);
    if (value(reading) === null || (last && reading.at - last.at > last.lasts + GAP_MS)) found.push([]);
    if (value(reading) !== null) found.at(-1).push(reading);
  }
  return found.filter((run) => run.length);
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1.2, 1.6, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}
