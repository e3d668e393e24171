// Asks this node for the overview every second, but only while the page can be seen.

import { drawCharts, recall } from "./charts.js";
import { drawNodes } from "./nodes.js";
import { $, count, duration, html } from "./text.js";

const PAUSE_MS = 1000;
const PATIENCE_MS = 8000;
const HEADLINES = { settled: "Settled", settling: "Settling", impaired: "Impaired, still serving", failing: "Failing" };
const WORK = {
  hints: ["Hints", "rows", "holding_hints"],
  catching_up: ["Catching up", "partitions", "catching_up"],
  moving_in: ["Moving in", "partitions", "moving"],
  moving_out: ["Moving out", "partitions", "moving"],
  repair: ["Repair", "partitions", "catching_up"],
};

function announce(level, headline, reasons) {
  $("#health").className = level;
  // A screen reader speaks every change to this region, so an unchanged text is left alone.
  for (const [element, text] of [[$("#health h2"), headline], [$("#health p"), reasons.join(" ")]]) {
    if (element.textContent !== text) element.textContent = text;
  }
  document.title = `${headline} · Cartwheel`;
}

function bar(tone, name, value, share) {
  const filled = html("i", {});
  filled.style.width = `${100 * share}%`;
  return html("li", { class: tone }, name, html("span", {}, ...value), html("div", {}, filled));
}

function drawWork({ work, health }) {
  const row = ({ kind, left, peak, seconds_left: seconds }) => {
    const [name, unit, tone] = WORK[kind];
    if (!left) return bar("idle", html("b", {}, name), ["none"], 0);
    const isHeld = kind === "hints" && ["impaired", "failing"].includes(health.level);
    const outlook = seconds !== null ? `about ${duration(seconds)} left` : isHeld ? "held for their owners" : "under way";
    return bar(tone, html("b", {}, name), [html("b", {}, count(left)), ` ${unit} · ${outlook}`], left / peak);
  };
  $("#work ul").replaceChildren(...work.map(row));
}

function drawHotKeys({ hot_keys: hot, hides_keys: isHidden }) {
  const row = ({ space, key, per_second: rate }) =>
    bar("heat", html("code", { title: key }, html("small", {}, `${space}s/`), key), [html("b", {}, count(rate)), "/s"], rate / hot[0].per_second);
  const none = html("li", { class: "idle" }, isHidden ? "This token may not see keys." : "No key stands out.");
  $("#hot ul").replaceChildren(...(hot.length ? hot.slice(0, 5).map(row) : [none]));
}

function draw(overview) {
  const { cluster, node, replicas, r, w, health } = overview;
  $("#shape").textContent = `cluster ${cluster} · N=${replicas} R=${r} W=${w} · seen from ${node}`;
  $("main").hidden = false;
  $("main").className = "";
  announce(health.level, HEADLINES[health.level], health.reasons);
  [drawCharts, drawNodes, drawWork, drawHotKeys].forEach((part) => part(overview));
}

async function signIn(reason) {
  announce("", "Sign in", [reason]);
  $("main").hidden = true;
  $("#sign-in").hidden = false;
  $("#token").focus();
  await new Promise((resolve) => {
    $("#sign-in").onsubmit = (event) => resolve(event.preventDefault());
  });
  sessionStorage.token = $("#token").value.replace(/[^!-~]/g, "");
  $("#token").value = "";
  $("#sign-in").hidden = true;
}

/** The admin API's answer, or null if the node does not give one. */
async function ask(what) {
  const headers = sessionStorage.token ? { Authorization: `Bearer ${sessionStorage.token}` } : {};
  try {
    const answer = await fetch(`v1/admin/${what}`, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
    if (answer.status !== 401 && answer.status !== 403) return answer.ok ? await answer.json() : null;
  } catch {
    return null;
  }
  await signIn(sessionStorage.token ? "That token was refused." : "This cluster asks for a token. It is kept in this tab only.");
  return ask(what);
}

// The charts have a gap to fill when the page opens, and whenever it has been hidden.
let hasGap = true;
for (;;) {
  hasGap ||= document.hidden;
  if (!document.hidden) {
    const [overview, history] = [await ask("overview"), hasGap && (await ask("history"))];
    if (overview) {
      if (history) recall(history);
      hasGap = false;
      draw(overview);
    } else {
      $("main").className = "stale";
      announce("", "This node does not answer", ["These are its last figures. Every other node serves this page too."]);
    }
  }
  await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
}
