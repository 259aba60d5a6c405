// Draws one answer of GET /v1/maker.

import { banners, count, date, fill, fillList, heading, html, prose, row } from "./dom.js";
import { changesOf } from "./shipping.js";

export const headline = ({ maker, round }) => `${maker} · round ${round}`;

// A server's words on an outage are for the operator, whose commands a maker cannot run.
export const unreachable = () => "This aggregator does not answer. Any other one serves the same page. If none does, tell the operator.";

export const unavailable = (code, message) =>
  code >= 500 || !message ? "This aggregator cannot give your figures now. Another one may. If that lasts, tell the operator." : message;

export function verdict({ warnings }) {
  if ("stalled" in warnings) return ["bad", "stalled"];
  const [first] = Object.keys(warnings);
  return first ? ["warn", first] : ["good", "live"];
}

export function draw({ maker, model, counted, round, history, channel, warnings, shipping_lines, dropped_lines }) {
  fill("own-warnings", banners(Object.values(warnings)));
  fill("own-command", `layerfold channel --maker ${maker} --name ${model}`);
  fill("own-shipped", prose(shipping_lines.join(" ")));
  fill("own-changes", changesOf(channel.shipping).reverse().map(([at, action, what]) => row(html("b", {}, action), what, date(at))));
  fill("own-counted", `${count(counted)} counted so far in round ${round}.`);
  const rounds = history.toSorted((a, b) => b.version - a.version);
  fill("own-rounds", heading("Version", "Phones", "Loss on the phones", "Held-out loss"), rounds.map(roundRow));
  fillList("own-dropped", dropped_lines);
}

function roundRow({ version, phones, event, on_phones, score }) {
  const counted = [phones === null ? [] : count(phones), event || []].flat().join(", ");
  return row(`${version}`, counted, on_phones?.loss.mean.toFixed(3) ?? "", score?.loss.toFixed(3) ?? "");
}
