// Draws the answer of GET /v1/models, and the chooser. A cluster of one unnamed model shows neither.

import { brief } from "./axes.js";
import { byId, date, fill, heading, html, pill, row } from "./dom.js";

const COLOURS = { training: "good", stalled: "bad", waiting: "bad", lost: "bad" };

export const served = (models) => models.filter(({ version }) => version !== null);

// Whether a command about the chosen model must name it.
export const needsName = (models, chosen) => Boolean(chosen) && (chosen !== "default" || models.length > 1);

// Only a viewer's status has an `overview`, with what each model has spent.
export function drawModels(models, chosen, overview) {
  byId("overview").hidden = models.length < 2 && !overview?.privacy?.epsilon_in_all;
  byId("model").hidden = served(models).every(({ name }) => name === "default");
  fill("model", served(models).map(({ name }) => html("option", {}, name)));
  byId("model").value = chosen;
  fill("models", heading("Model", "State", "Version", "Release", "Published", "Privacy (ε)"), (overview?.models ?? models).map(modelRow));
  fill("overall", overview?.privacy_lines.join(" ") ?? "");
  byId("overall").className = overview?.privacy?.unsettled.length ? "warn" : "quiet";
}

function modelRow({ name, state, version, released, published_at, has_masks, spending }) {
  const number = (one) => (one === null ? "" : html("span", { title: one }, brief(one)));
  return row(html("b", {}, name), pill(COLOURS[state] ?? "warn", state), number(version), number(released), published_at ? date(published_at) : "", spending + (has_masks ? "; masks on" : ""));
}
