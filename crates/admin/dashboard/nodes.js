// The data centers, their nodes and the ring. A few nodes get a tile each, and hundreds a square each.
// Nodes that share a machine are drawn together.

import { $, bytes, count, duration, facts, html, key, millis, svg } from "./text.js";

const MOST_TILES = 12;
const STATES = {
  settled: "settled",
  holding_hints: "holding hints",
  sending: "sending",
  catching_up: "catching up",
  moving: "moving",
  leaving: "leaving",
  disk_failed: "disk failed",
  disk_full: "disk full",
  unreachable: "unreachable",
};

/** Buttons outlive a redraw, so that focus and tooltips do. */
let buttons = new Map();
let membersDrawn;
let chosen = null;
let latest;

const rate = ({ reads, writes }) => `${count(reads.per_second + writes.per_second)}/s`;

export function drawNodes(overview) {
  latest = overview;
  const { datacenters } = overview;
  const nodes = datacenters.flatMap((dc) => dc.nodes);
  const members = JSON.stringify(datacenters.map((dc) => [dc.name, dc.nodes.map((node) => [node.name, node.machine])]));
  if (members !== membersDrawn) layOut(datacenters);
  membersDrawn = members;

  datacenters.forEach((dc, index) => {
    const up = dc.nodes.filter((node) => node.vitals).length;
    const summary = `${up} of ${dc.nodes.length} up${up ? ` · ${rate(dc)}` : ""}`;
    $("#datacenters").children[index].querySelector("small").textContent = summary;
  });
  nodes.forEach(drawNode);
  const tally = (state) => nodes.filter((node) => node.state === state).length;
  const present = Object.keys(STATES).filter(tally);
  $("#states").replaceChildren(...present.map((state) => key(state, STATES[state], count(tally(state)))));
  drawChosen(nodes.find((node) => node.name === chosen));
  drawRing(overview, nodes);
}

function layOut(datacenters) {
  buttons = new Map();
  const button = ({ name }) => {
    const element = html("button", {});
    element.onclick = () => {
      chosen = chosen === name ? null : name;
      drawNodes(latest);
    };
    buttons.set(name, element);
    return element;
  };
  const kind = datacenters.some((dc) => dc.nodes.length > MOST_TILES) ? "squares" : "tiles";
  const grid = (nodes) => html("div", { class: kind }, ...nodes.map(button));
  const machine = ([name, nodes]) => html("div", { class: "machine" }, html("small", { title: name }, name), grid(nodes));
  const section = (dc) => {
    const machines = [...Map.groupBy(dc.nodes, (node) => node.machine)];
    const isShared = machines.length > 1 && machines.length <= dc.nodes.length / 2;
    return html("section", {}, html("h2", {}, dc.name, html("small", {})), ...(isShared ? machines.map(machine) : [grid(dc.nodes)]));
  };
  $("#datacenters").replaceChildren(...datacenters.map(section));
}

function drawNode(node) {
  const button = buttons.get(node.name);
  button.className = `node ${node.state}`;
  button.title = button.ariaLabel = `${node.name}: ${STATES[node.state]}`;
  button.ariaPressed = node.name === chosen;
  if (button.parentElement.className !== "tiles") return;
  const state = node.state === "holding_hints" ? `${count(node.vitals.backlog.hints)} hints` : STATES[node.state];
  button.replaceChildren(html("b", {}, node.name), html("em", {}, state), html("span", {}, node.vitals ? rate(node) : "–"));
}

function drawChosen(node) {
  $("#chosen").hidden = !node;
  if (!node) return;
  const known = [[STATES[node.state], node.name], ["machine", node.machine], ["address", node.http_addr], ["partitions", count(node.partitions)]];
  const { vitals } = node;
  if (vitals) {
    known.push(
      ["rows", count(vitals.rows)],
      ["on disk", bytes(vitals.disk_bytes)],
      ["operations", rate(node)],
      ["read p99", millis(node.reads.p99_ms)],
      ["write p99", millis(node.writes.p99_ms)],
      ["hints", count(vitals.backlog.hints)],
      ["catching up", count(vitals.backlog.catching_up)],
      ["behind", duration(vitals.behind_seconds)],
      ["pace", vitals.pacing.enabled ? `${bytes(vitals.pace_bytes_per_second)}/s` : "off"],
      ["up for", duration(vitals.uptime_seconds)],
      ["version", vitals.version],
    );
  }
  $("#chosen").replaceChildren(...facts(known));
}

function drawRing({ datacenters, by_owners_up: byOwnersUp, partitions, replicas }, nodes) {
  $("#ring h2 small").textContent = `each node's share, with ${datacenters[0].name} outermost`;
  const band = 54 / datacenters.length;
  const arcs = datacenters.flatMap((dc, index) => {
    const radius = 100 - band * (index + 0.5);
    const owners = dc.nodes.filter((node) => node.partitions);
    const perPartition = (2 * Math.PI) / owners.reduce((sum, node) => sum + node.partitions, 0);
    const gap = Math.min(2.4 / radius, 1.2 / owners.length);
    const point = (angle) => `${radius * Math.sin(angle)},${-radius * Math.cos(angle)}`;
    let angle = index * 0.5;
    return owners.map((node) => {
      const [from, to] = [angle + gap / 2, (angle += node.partitions * perPartition) - gap / 2];
      const d = `M${point(from)}A${radius},${radius} 0 ${to - from > Math.PI ? 1 : 0} 1 ${point(to)}`;
      const title = svg("title", {}, `${node.name}: ${count(node.partitions)} partitions`);
      return svg("path", { class: node.state, d, "stroke-width": band * 0.8 }, title);
    });
  });
  const centre = [svg("text", { class: "big", y: 3 }, count(partitions)), svg("text", { y: 18 }, "partitions")];
  $("#ring svg").replaceChildren(...arcs, ...centre);

  const coverage = byOwnersUp.flatMap((found, up) => {
    const percent = Math.min(Math.max((100 * found) / partitions, 0.1), found < partitions ? 99.9 : 100);
    const tone = up === replicas ? "" : up ? "warn" : "bad";
    return found ? [[`with ${up} of ${replicas} owners up`, `${Number(percent.toFixed(1))}%`, tone]] : [];
  });
  const sum = (field) => nodes.reduce((total, node) => total + (node.vitals?.[field] ?? 0), 0);
  const held = [`rows, in ${bytes(sum("disk_bytes"))}`, count(sum("rows"))];
  $("#ring dl").replaceChildren(...facts([...coverage.reverse(), held]));
}
