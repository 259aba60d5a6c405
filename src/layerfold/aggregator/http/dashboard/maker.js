// Draws one answer of GET /v1/maker.

import { count, date, fill, heading, html, row } from "./dom.js";
import { changesOf, shipped } from "./shipping.js";

export const headline = ({ maker, round }) => `${maker} · round ${round}`;
export const verdict = ({ rise }) => (rise ? ["warn", "loss rising"] : ["good", "live"]);

export function draw({ maker, counted, round, history, channel: { is_held, shipping, offered } }) {
  const offer = offered === null ? "nothing" : `version ${offered}`;
  const who = is_held ? `${maker} holds its own channel. The operator offers ${offer}.` : `${maker} follows the operator.`;
  fill("own-shipped", [who, ...shipped(shipping, maker)].join(" "));
  fill("own-changes", changesOf(shipping).reverse().map(([at, action, what]) => row(html("b", {}, action), what, date(at))));
  fill("own-counted", `${count(counted)} counted so far in round ${round}.`);
  const rounds = history.toSorted((a, b) => b.version - a.version);
  fill("own-rounds", heading("Version", "Phones", "Loss on the phones", "Held-out loss"), rounds.map(roundRow));
}

function roundRow({ version, phones, on_phones, score }) {
  return row(`${version}`, phones === null ? "" : count(phones), on_phones?.loss.mean.toFixed(3) ?? "", score?.loss.toFixed(3) ?? "");
}
