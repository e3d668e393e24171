// Numbers as people read them, and elements built without ever parsing a string as HTML.

export function count(n) {
  if (n >= 1e9) return `${(n / 1e9).toFixed(2)}B`;
  if (n >= 1e6) return `${Number((n / 1e6).toPrecision(3))}M`;
  if (n >= 1e5) return `${Math.round(n / 1e3)}k`;
  return n > 0 && n < 10 ? `${Number(n.toFixed(1))}` : Math.round(n).toLocaleString("en");
}

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${Number((n / 1024 ** power).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function millis(ms) {
  return ms === null ? "–" : `${ms < 10 ? ms.toFixed(1) : count(ms)} ms`;
}

export function duration(seconds) {
  if (seconds < 90) return `${seconds} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  return seconds < 48 * 3600 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}

export const $ = (selector) => document.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** An entry of a legend. `tone` is a class that sets `--tone`. */
export const key = (tone, name, value) => html("li", { class: tone }, name, html("b", {}, value));

export const facts = (pairs) =>
  pairs.map(([name, value, tone = ""]) => html("div", { class: tone }, html("dt", {}, name), html("dd", {}, value)));
