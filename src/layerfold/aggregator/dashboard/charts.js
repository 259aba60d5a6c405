// The heat map and the loss chart, drawn at the width that they are given so that text keeps its size.

import { count, html, svg } from "./dom.js";

const LEVELS = [1, 2, 4, 8, 16]; // Multiples of Q at which the colour deepens.
const LINE_PX = 15;
const CHARACTER_PX = 6.4;

const text = (x, y, anchor, content) => svg("text", { x, y, "text-anchor": anchor }, content);

function level(phones, quorum, open) {
  if (phones < quorum) return open ? "pending" : "short";
  return `level-${LEVELS.findLastIndex((multiple) => phones >= multiple * quorum)}`;
}

export function coverageKey(quorum) {
  const entry = (kind, label) => html("span", {}, html("i", { class: `swatch ${kind}` }), label);
  return [
    entry("short", "below Q: carried over"),
    entry("pending", "not at Q yet"),
    ...LEVELS.map((multiple, i) => entry(`level-${i}`, i ? `${multiple}Q` : `Q = ${count(quorum)}`)),
  ];
}

export function coverage(status, width) {
  const { layers, round } = status;
  const labels = layers.map((name) => (name.length > 20 ? `…${name.slice(-19)}` : name));
  const left = 10 + CHARACTER_PX * Math.max(...labels.map((label) => label.length));
  const openWidth = 56;
  const room = width - left - openWidth - 8;
  const past = status.history.filter((version) => version.by_layer.length).slice(-Math.max(1, Math.floor(room / 7)));
  const cell = room / Math.max(past.length, 8);
  const row = Math.max(4, Math.min(30, 520 / layers.length));
  const bottom = row * layers.length;
  const y = (layer) => bottom - row * (layer + 1);

  const column = (number, byLayer, quorum, x, size, open) =>
    byLayer.map((phones, layer) =>
      svg(
        "rect",
        { x, y: y(layer), width: size - 1.5, height: row - 1.5, rx: 2, class: level(phones, quorum, open) },
        svg("title", {}, `Round ${number}, ${layers[layer]}: ${count(phones)} phones, Q = ${count(quorum)}`),
      ),
    );
  const labelEvery = Math.ceil(LINE_PX / row);
  const roundEvery = Math.ceil((14 + CHARACTER_PX * `${round.number}`.length) / cell / 5) * (cell < 30 ? 5 : 1);
  const openX = width - openWidth;
  const openCount = (phones, layer) => {
    const label = text(openX + openWidth / 2, y(layer) + row / 2 + 3, "middle", count(phones));
    label.classList.add(`on-${level(phones, round.settings.quorum, true)}`);
    return label;
  };
  return svg(
    "svg",
    { width, height: bottom + 20, role: "img", "aria-label": "Phones for each layer and round" },
    labels.flatMap((label, i) => (i % labelEvery ? [] : text(left - 8, y(i) + row / 2 + 3, "end", label))),
    past.flatMap((v, i) => column(v.version, v.by_layer, v.quorum, left + i * cell, cell, false)),
    past.flatMap((v, i) => (v.version % roundEvery ? [] : text(left + (i + 0.5) * cell, bottom + 14, "middle", v.version))),
    column(round.number, round.by_layer, round.settings.quorum, openX, openWidth, true),
    row >= LINE_PX ? round.by_layer.map(openCount) : [],
    text(openX + openWidth / 2, bottom + 14, "middle", "now"),
  );
}

// Round numbers between `low` and `high`, about five of them.
function ticks(low, high, leastStep) {
  const rough = (high - low) / 6;
  const unit = 10 ** Math.floor(Math.log10(rough));
  const step = Math.max(leastStep, unit * [1, 2, 5, 10].find((multiple) => multiple * unit >= rough));
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => +((first + i) * step).toPrecision(12));
}

// Each of `series` is {name, colour, points: [{version, loss}]}.
export function loss(series, width) {
  const points = series.flatMap((line) => line.points);
  if (!points.length) return html("p", { class: "empty" }, "No scores yet. Run ", html("code", {}, "layerfold evaluate"), ".");
  const span = (values, least) => [Math.min(...values), Math.max(...values, Math.min(...values) + least)];
  const [first, last] = span(points.map((point) => point.version), 1);
  const [low, high] = span(points.map((point) => point.loss), 0.01);
  const [left, right, top, bottom] = [40, width - 12, 10, 240];
  const x = (version) => left + 6 + ((version - first) / (last - first)) * (right - left - 6);
  const y = (value) => bottom - 8 - ((value - low) / (high - low)) * (bottom - 8 - top);

  const line = ({ name, colour, points }) =>
    svg(
      "g",
      { class: `series ${colour}` },
      svg("title", {}, name),
      svg("polyline", { points: points.map((point) => `${x(point.version)},${y(point.loss)}`).join(" ") }),
      points.slice(-1).map((point) => svg("circle", { cx: x(point.version), cy: y(point.loss), r: 3 })),
    );
  return svg(
    "svg",
    { width, height: bottom + 20, role: "img", "aria-label": "Held-out loss for each maker and version" },
    ticks(low, high, 0).flatMap((value) => [
      svg("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
      text(left - 6, y(value) + 4, "end", value),
    ]),
    ticks(first, last, 1).map((version) => text(x(version), bottom + 14, "middle", version)),
    series.map(line),
  );
}
