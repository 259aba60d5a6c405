// The page's only way to make elements. Children are appended as text nodes, so a name is never markup.

function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.flat());
  return node;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const byId = (id) => document.getElementById(id);

export const count = new Intl.NumberFormat("en").format;

// Leaving equal content alone keeps a selection or an open tooltip alive across polls.
export function fill(id, ...children) {
  const node = byId(id);
  const next = build(node.cloneNode(), {}, children);
  if (!next.isEqualNode(node)) node.replaceChildren(...next.childNodes);
}

export const widthOf = (id) => Math.max(260, byId(id).clientWidth);
export const row = (...cells) => html("tr", {}, cells.map((cell) => html("td", {}, cell)));
export const heading = (...cells) => html("tr", {}, cells.map((cell) => html("th", { scope: "col" }, cell)));
export const pill = (kind, label) => html("span", { class: `pill ${kind}` }, label);
export const date = (seconds) => new Date(1000 * seconds).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

// The servers' messages put commands between backticks.
export const prose = (words) => words.split("`").map((part, i) => (i % 2 ? html("code", {}, part) : part));
export const banners = (lines) => lines.map((line) => html("p", { class: "banner" }, prose(line)));

// Its card shows only while it has a line.
export function fillList(id, lines) {
  byId(id).closest(".card").hidden = !lines.length;
  fill(id, lines.map((line) => html("li", {}, line)));
}
