// What phones use, and what operators did to change it or to undo training.

import { date, fill, html, pill, row } from "./dom.js";

const MOST_ROWS = 6;
const VERDICTS = { better: "good", worse: "bad", unclear: "warn" };
const GUEST = "guest.0000000000000000";

const origin = ({ model, version }) => `${model.split(".")[0] || "default"}:${version}`;

export function shipped({ target, trial }, whose) {
  const said = [target ? `Phones use version ${target.version}.` : "No version is released to every phone."];
  if (!trial) return said;
  const { makers = [], share = 1 } = trial.audience;
  return [...said, `Version ${trial.target.version} is on trial with ${+(100 * share).toPrecision(6)}% of the phones of ${makers.join(", ") || whose}.`];
}

export const changesOf = ({ history }) => history.map(({ at, action, version }) => [at, action, version === null ? "nothing shipped" : `version ${version}`]);

export function drawShipping({ shipping, held, history, comparison, reverts, paused }) {
  const { pins } = shipping;
  const said = shipped(shipping, "every maker");
  for (const [maker, { target }] of Object.entries(held)) said.push(`${maker} holds its own channel, and ships ${target ? `version ${target.version}` : "nothing"}.`);
  if (pins.length) said.push(`Pinned: ${pins.join(", ")}.`);
  fill("shipped", said.join(" "));
  fill("comparison", comparison ? compared(comparison, paused) : []);

  // An older release's restore forgot the list of reverts, and kept the versions that tell of them.
  const known = [...reverts, ...history.filter((each) => each.reverted_to !== null).map((each) => ({ ...each, at: each.published_at }))];
  const undone = new Map(known.map(({ version, reverted_to, taken_from, at }) => [version, [at, "revert", `version ${version} has the weights of ${taken_from ? origin(taken_from) : reverted_to}`]]));
  const newest = [...changesOf(shipping), ...undone.values()].sort((a, b) => b[0] - a[0]).slice(0, MOST_ROWS);
  fill("changes", newest.map(([at, action, what]) => row(html("b", {}, action), what, date(at))));
}

function compared({ comparison: { candidate, against, guest, precision, against_precision }, verdict, makers, unreadable }, paused) {
  const without = unreadable ? pill("warn", "the result cannot be read") : pill("", paused ? "waits for the rounds to resume" : "phones are scoring");
  const isEmpty = verdict && !Object.keys(makers).length;
  const result = isEmpty ? pill("warn", "too few phones compared them") : verdict ? pill(VERDICTS[verdict], verdict) : without;
  const label = (side) => (side.model === GUEST ? origin(guest) : side.version);
  const bits = (kind) => (kind === "int8" ? " in 8 bits" : "");
  return [`Version ${label(candidate)}${bits(precision)} against ${label(against)}${bits(against_precision ?? precision)}: `, result];
}
