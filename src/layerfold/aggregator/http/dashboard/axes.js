// The axes that the charts share. Charts are drawn at the width that they are given, so text keeps its size.

import { svg } from "./dom.js";

export const CHARACTER_PX = 6.4;
const LOGARITHMIC_FROM = 10; // The ratio of the highest value to the lowest.

export const text = (x, y, anchor, content) => svg("text", { x, y, "text-anchor": anchor }, content);

// A restore raises the version's number to 13 digits.
export const brief = (version) => (version < 1e6 ? `${version}` : `…${`${version}`.slice(-4)}`);

const isJump = (before, version) => version > before + 1e6;

// Version -> how many came before it in `history`, with those that retention has deleted. A jump is one step.
export function positions(history) {
  let position = 0;
  const step = (before, version) => (isJump(before, version) ? 1 : version - before);
  return new Map(history.map(({ version }, i) => [version, (position += i && step(history[i - 1].version, version))]));
}

// `shown`, which is part of `history`, with one empty place wherever retention has deleted versions.
export function withGaps(shown, history = shown) {
  const deleted = new Map([...positions(history)].map(([version, position], i) => [version, position - i]));
  const follows = (one, i) => !i || deleted.get(one.version) === deleted.get(shown[i - 1].version);
  return shown.flatMap((one, i) => (follows(one, i) ? [one] : [{ version: one.version - 1, by_layer: [], isGap: true }, one]));
}

export function figure(value, decimals) {
  const size = Math.abs(value);
  if (size >= 1e4 || (decimals === undefined && size && size < 1e-3)) return value.toExponential(1).replace(/\.0|\+/g, "");
  return decimals === undefined ? `${+value.toPrecision(6)}` : value.toFixed(decimals);
}

// `history` is evenly spaced, whatever its numbers. A dashed line marks each restore, revert and `mark`.
export function versionAxis(history, x, top, bottom, right) {
  const labelPx = CHARACTER_PX * Math.max(0, ...history.map(({ version }) => brief(version).length)) + 16;
  const every = [1, 2, 5, 10, 25, 50].find((step) => x(step) - x(0) > labelPx) ?? 100;
  let labelsEnd = 0;
  const numbers = history.flatMap(({ version, isGap }, i) => {
    const isNamed = !isGap && (version % every === 0 || history[i - 1]?.isGap);
    if (!isNamed || x(i) - labelPx / 2 < labelsEnd || x(i) + labelPx / 2 - 8 > right) return [];
    labelsEnd = x(i) + labelPx / 2;
    return text(x(i), bottom + 14, "middle", brief(version));
  });
  const marks = history.flatMap(({ version, reverted_to, taken_from, mark }, i) => {
    const jumps = i > 0 && isJump(history[i - 1].version, version);
    const event = jumps ? "restore" : reverted_to != null ? "revert" : taken_from && version && "adopt";
    const [names, at] = [[event, mark].filter(Boolean), (x(i) + x(i - 1)) / 2];
    return names.length ? { names, from: at, to: at } : [];
  });
  return [
    ...numbers,
    ...marks.map(({ from }) => svg("line", { class: "mark", x1: from, x2: from, y1: top, y2: bottom })),
    ...markLabels(marks, right).map(({ at, words }) => text(at, top - 3, "middle", words)),
  ];
}

// Marks that stand too close for a label each share one, which names every kind among them.
function markLabels(marks, right) {
  const placed = ({ names, from, to }) => {
    const words = [...new Set(names)].join(", ");
    const halfPx = (CHARACTER_PX * words.length) / 2 + 3;
    return { names, from, to, words, halfPx, at: Math.max(halfPx, Math.min((from + to) / 2, right - halfPx)) };
  };
  const labels = [];
  for (let next of marks.map(placed)) {
    while (labels.length && labels.at(-1).at + labels.at(-1).halfPx > next.at - next.halfPx) {
      const last = labels.pop();
      next = placed({ names: [...last.names, ...next.names], from: last.from, to: next.to });
    }
    labels.push(next);
  }
  return labels;
}

// About five round numbers between `low` and `high`.
function roundNumbers(low, high) {
  const rough = (high - low) / 6;
  const unit = 10 ** Math.floor(Math.log10(rough));
  const step = unit * [1, 2, 5, 10].find((multiple) => multiple * unit >= rough);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => (first + i) * step);
}

// `share` gives a value's height from 0 to 1. On a linear scale, one huge loss would flatten all the rest.
export function scale(values) {
  const low = Math.min(...values);
  const high = Math.max(...values, low + Math.max(Math.abs(low) * 0.002, 1e-9));
  if (!(low > 0 && high / low >= LOGARITHMIC_FROM)) {
    return { ticks: roundNumbers(low, high), share: (value) => (value - low) / (high - low) };
  }
  const [from, to] = [low, high].map(Math.log10);
  const stride = Math.ceil((to - from) / 6);
  const powers = Array.from({ length: 8 }, (_, i) => 10 ** (Math.floor(from) + i * stride));
  const ticks = powers.flatMap((power) => (to - from < 3 ? [power, 3 * power] : power));
  return {
    ticks: ticks.filter((value) => value >= low && value <= high),
    share: (value) => (Math.log10(Math.max(value, low)) - from) / (to - from),
  };
}

// Each of `series` is {name, colour, points: [{version, basis, value, low, high}]}. The last two make an error bar.
export function lines(label, series, listed, width, height) {
  const history = withGaps(listed);
  const points = series.flatMap((line) => line.points);
  const ends = points.flatMap(({ value, low, high }) => [value, low > 0 ? low : value, high ?? value]);
  const { ticks, share } = scale(ends);
  const left = 10 + CHARACTER_PX * Math.max(3, ...ticks.map((value) => figure(value).length));
  const [right, top, bottom] = [width - 12, 16, height - 20];
  const slot = (i) => left + 8 + (i / Math.max(1, history.length - 1)) * (right - left - 8);
  const places = new Map(history.map(({ version }, i) => [version, slot(i)]));
  const y = (value) => bottom - 8 - Math.max(0, share(value)) * (bottom - 14 - top);

  // A line joins only versions that follow each other on one basis, so that one with no value leaves a gap.
  const order = positions(listed);
  const runsOf = (points) =>
    points.reduce((runs, point, i) => {
      if (i && order.get(point.version) === order.get(points[i - 1].version) + 1 && point.basis === points[i - 1].basis) runs.at(-1).push(point);
      else runs.push([point]);
      return runs;
    }, []);

  const line = ({ name, colour, points }, index) => {
    const aside = (index / series.length - 0.5) * Math.min(10, (slot(1) - slot(0)) / 2); // So that bars do not hide each other.
    const x = ({ version, high }) => places.get(version) + (high === undefined ? 0 : aside);
    const runs = runsOf(points);
    const dot = (point, r) => svg("circle", { cx: x(point), cy: y(point.value), r });
    const bars = points.filter((point) => point.high !== undefined);
    return svg(
      "g",
      { class: `series ${colour}` },
      svg("title", {}, name),
      bars.length ? svg("path", { d: bars.map((point) => `M${x(point)},${y(point.low)}V${y(point.high)}`).join("") }) : [],
      runs.map((run) => (run.length > 1 ? svg("polyline", { points: run.map((point) => `${x(point)},${y(point.value)}`).join(" ") }) : dot(run[0], 2))),
      points.slice(-1).map((point) => dot(point, 3)),
    );
  };
  return svg(
    "svg",
    { width, height, role: "img", "aria-label": label },
    ticks.flatMap((value) => [
      svg("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
      text(left - 6, y(value) + 4, "end", figure(value)),
    ]),
    versionAxis(history, slot, top, bottom, width),
    series.map(line),
  );
}
