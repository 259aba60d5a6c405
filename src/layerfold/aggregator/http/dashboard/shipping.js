// What phones use, and what operators did to change it or to undo training.

import { date, fill, html, pill, row } from "./dom.js";

const MOST_ROWS = 6;
const VERDICTS = { better: "good", worse: "bad", unclear: "warn" };
const MEASURES = { word1: ", by Word 1", word3: ", by Word 3" };
const GUEST = "guest.0000000000000000";

const origin = ({ model, version }) => `${model.split(".")[0] || "default"}:${version}`;
const bits = (isLean) => (isLean ? " in 8 bits" : "");

export const changesOf = ({ history }) => history.map(({ at, action, version, is_8_bit }) => [at, action, version === null ? "nothing shipped" : `version ${version}${bits(is_8_bit)}`]);

function replacement({ version, reverted_to, taken_from, recovered_from, at }) {
  const [action, source] = taken_from ? ["adopt", origin(taken_from)] : reverted_to === null ? ["recovery", recovered_from] : ["revert", reverted_to];
  return source === null || !version ? [] : [[version, [at, action, `version ${version} has the weights of ${source}`]]];
}

export function drawShipping({ shipping, shipping_lines, history, comparison, reverts, paused }) {
  fill("shipped", shipping_lines.join(" "));
  fill("comparison", comparison ? compared(comparison, paused) : []);

  // An older release's restore forgot the list of reverts, and kept the versions that tell of them.
  const undone = new Map([...reverts, ...history.map((each) => ({ ...each, at: each.published_at }))].flatMap(replacement));
  const newest = [...changesOf(shipping), ...undone.values()].sort((a, b) => b[0] - a[0]).slice(0, MOST_ROWS);
  fill("changes", newest.map(([at, action, what]) => row(html("b", {}, action), what, date(at))));
}

function compared({ comparison: { candidate, against, guest, precision, against_precision, judge_by }, verdict, makers, unreadable, is_void }, paused) {
  const without = unreadable ? pill("warn", is_void ? "its round left no result" : "the result cannot be read") : pill("", paused ? "waits for the rounds to resume" : "phones are scoring");
  const isEmpty = verdict && !Object.keys(makers).length;
  const result = isEmpty ? pill("warn", "too few phones compared them") : verdict ? pill(VERDICTS[verdict], verdict) : without;
  const label = (side) => (side.model === GUEST ? origin(guest) : side.version);
  return [`Version ${label(candidate)}${bits(precision === "int8")} against ${label(against)}${bits((against_precision ?? precision) === "int8")}${MEASURES[judge_by] ?? ""}: `, result];
}
