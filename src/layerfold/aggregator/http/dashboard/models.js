// Draws the answer of GET /v1/models, and the chooser. A cluster of one model shows neither.

import { byId, date, fill, heading, html, pill, row } from "./dom.js";

const COLOURS = { training: "good", stalled: "bad", lost: "bad" };
const epsilon = (value) => Math.ceil(100 * value) / 100;

export const served = (models) => models.filter(({ version }) => version !== null).map(({ name }) => name);

// Only a viewer's status has an `overview`, with what each model has spent.
export function drawModels(models, chosen, overview) {
  byId("overview").hidden = models.length < 2 && !overview?.privacy?.epsilon_in_all;
  byId("model").hidden = served(models).length < 2;
  fill("model", served(models).map((name) => html("option", {}, name)));
  byId("model").value = chosen;
  fill("models", heading("Model", "State", "Version", "Release", "Published", "Privacy"), (overview?.models ?? models).map(modelRow));
  fill("overall", overview?.privacy?.epsilon_in_all ? overall(overview.privacy) : "");
}

function modelRow({ name, state, version, released, published_at, has_masks, budget, epsilon: spent }) {
  const privacy = [budget ? `ε ${spent === null ? "up to" : `${epsilon(spent)} of`} ${budget}` : [], has_masks ? "masks" : []].flat();
  return row(html("b", {}, name), pill(COLOURS[state] ?? "warn", state), `${version ?? ""}`, `${released ?? ""}`, published_at ? date(published_at) : "", privacy.join(", "));
}

function overall({ epsilon: worst, delta, unprotected }) {
  const bare = unprotected.length ? ` That leaves out the rounds without privacy of ${unprotected.join(", ")}.` : "";
  return `Across models, a phone has spent at most ε = ${epsilon(worst)} at δ = ${delta}.${bare}`;
}
