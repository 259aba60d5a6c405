// The heat map. The arrow keys, a finger or the mouse choose a cell, which is then read out below it.

import { CHARACTER_PX, text, versionAxis, withGaps } from "./axes.js";
import { byId, count, fill, html, svg, widthOf } from "./dom.js";

const LEVELS = [1, 2, 4, 8, 16]; // Multiples of Q at which the colour deepens.
const MOST_CELLS = 4000; // A very deep model shows fewer rounds, so that drawing keeps up with polling.
const LINE_PX = 15;
const NARROW_PX = 500;
const MOVES = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, 1],
  ArrowDown: [0, -1],
  Home: [-Infinity, 0],
  End: [Infinity, 0],
  PageUp: [0, 10],
  PageDown: [0, -10],
};

let shown = { rounds: [], layers: 0 };
let chosen = null; // {round, layer}

function level(phones, quorum, open) {
  if (phones < quorum) return open ? "pending" : "short";
  return `level-${LEVELS.findLastIndex((multiple) => phones >= multiple * quorum)}`;
}

function key(quorum) {
  const entry = (kind, label) => html("span", {}, html("i", { class: `swatch ${kind}` }), label);
  return [
    entry("short", "below Q: carried over"),
    entry("pending", "not at Q yet"),
    entry("closed", "not trained, or not applied"),
    ...LEVELS.map((multiple, i) => entry(`level-${i}`, i ? `${multiple}Q` : `Q = ${count(quorum)}`)),
  ];
}

export function drawCoverage({ layers, round, history }) {
  const width = widthOf("coverage");
  const [longest, openWidth] = width < NARROW_PX ? [10, 42] : [20, 56];
  const labels = layers.map((name) => (name.length > longest ? `…${name.slice(1 - longest)}` : name));
  const left = 10 + CHARACTER_PX * Math.max(...labels.map((label) => label.length));
  const room = width - left - openWidth - 8;
  const trained = history.filter((version) => version.by_layer.length);
  const past = trained.slice(-Math.max(1, Math.floor(MOST_CELLS / layers.length)));
  const places = withGaps(past, history);
  const cell = room / Math.max(places.length, 8);
  const row = Math.max(4, Math.min(30, 460 / layers.length));
  const top = 14;
  const bottom = top + row * layers.length;
  const y = (layer) => bottom - row * (layer + 1);

  const column = (number, { by_layer, first_layer, reverted_to, taken_from, dropped_layers = [] }, quorum, x, size, open) =>
    by_layer.map((phones, layer) => {
      const box = { x, y: y(layer), width: size - Math.min(1.5, size / 6), height: row - 1.5, rx: Math.min(2, size / 4) };
      const unused = taken_from ? "dropped by an adoption" : reverted_to != null ? "dropped by a revert" : layer < first_layer && "not trained under privacy";
      const dropped = dropped_layers.filter((one) => one.layer === layer).map((one) => `; ${count(one.phones)} more of ${one.maker} dropped as ${one.why}`);
      const said = unused || `${count(phones)} phones, Q = ${count(quorum)}${dropped.join("")}`;
      return svg(
        "rect",
        { ...box, class: unused ? "closed" : level(phones, quorum, open), "data-round": number, "data-layer": layer },
        svg("title", {}, `Round ${number}, ${layers[layer]}: ${said}`),
      );
    });
  const labelEvery = Math.ceil(LINE_PX / row);
  const openX = width - openWidth;
  const openCount = (phones, layer) => {
    const label = text(openX + openWidth / 2, y(layer) + row / 2 + 3, "middle", count(phones));
    label.classList.add(`on-${level(phones, round.quorum, true)}`);
    return label;
  };
  const map = svg(
    "svg",
    { width, height: bottom + 20, "aria-hidden": true },
    labels.flatMap((label, i) => (i % labelEvery ? [] : text(left - 8, y(i) + row / 2 + 3, "end", label))),
    places.flatMap((v, i) => column(v.version, v, v.quorum, left + i * cell, cell, false)),
    versionAxis(places, (i) => left + (i + 0.5) * cell - 0.75, top, bottom, openX + 8),
    column(round.number, round, round.quorum, openX, openWidth, true),
    row >= LINE_PX ? round.by_layer.map(openCount).slice(round.first_layer) : [],
    text(openX + openWidth / 2, bottom + 14, "middle", "now"),
  );
  shown = { rounds: [...past.map((v) => v.version), round.number], layers: layers.length };
  fill("coverage", map);
  fill("coverage-span", past.length < trained.length ? `With so many layers, only the last ${past.length} rounds are drawn.` : "");
  fill("coverage-key", key(round.quorum));
  choose(chosen);
}

function choose(cell) {
  const map = byId("coverage");
  const box = cell && map.querySelector(`[data-round="${cell.round}"][data-layer="${cell.layer}"]`);
  chosen = box ? cell : null;
  map.querySelector(".chosen")?.classList.remove("chosen");
  box?.classList.add("chosen");
  fill("coverage-cell", box?.textContent ?? "Point at a cell, or use Tab and the arrow keys.");
}

function move([across, up]) {
  const within = (value, length) => Math.max(0, Math.min(length - 1, value));
  const { round, layer } = chosen ?? { round: shown.rounds.at(-1), layer: 0 };
  choose({
    round: shown.rounds[within(shown.rounds.indexOf(round) + across, shown.rounds.length)],
    layer: within(layer + up, shown.layers),
  });
}

byId("coverage").addEventListener("focus", () => move([0, 0]));
byId("coverage").addEventListener("keydown", (event) => {
  if (!Object.hasOwn(MOVES, event.key) || event.altKey || event.metaKey) return;
  event.preventDefault();
  move(MOVES[event.key]);
});
byId("coverage").addEventListener("pointerover", ({ target: { dataset } }) => {
  if (dataset.round) choose({ round: +dataset.round, layer: +dataset.layer });
});
