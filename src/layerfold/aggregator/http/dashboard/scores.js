// How learning goes: each maker's loss, from the phones and from `layerfold evaluate`, and the server's rate.

import { brief, figure, lines, positions } from "./axes.js";
import { byId, count, fill, heading, html, pill, row, widthOf } from "./dom.js";

const COLOURS = 9;
const OLD_AFTER_VERSIONS = 3;

const percent = (share) => `${(100 * share).toFixed(1)}%`;
const empty = (...words) => html("p", { class: "empty" }, words);
const whole = (words) => html("span", { class: "whole" }, words);
const own = (makers, name) => (Object.hasOwn(makers, name) ? makers[name] : undefined);

export function drawScores(status) {
  const { baseline, history, makers, round, scores } = status;
  const scored = history.flatMap((version) => version.evaluation ?? []);
  const evaluations = scored.filter((each) => each.text === scored.at(-1).text); // Other text has other losses.
  const known = [makers, round.by_maker, ...[...evaluations, ...scores].map((each) => each.makers)];
  const names = [...new Set(known.flatMap(Object.keys))].sort((a, b) => a.localeCompare(b, "en", { numeric: true }));

  const plain = (score) => score && { value: score.loss, top1: score.top1, top3: score.top3, words: [score.word_top1, score.word_top3] };
  const withBar = (figures) => {
    if (!figures) return undefined;
    const { mean, margin } = figures.loss;
    const words = [figures.words?.top1.mean, figures.words?.top3.mean];
    return { value: mean, words, margin, low: mean - margin, high: mean + margin, top1: figures.top1.mean, top3: figures.top3.mean };
  };
  byId("phones-card").hidden = !scores.length;
  byId("loss-card").hidden = scores.length > 0 && !evaluations.length;
  drawCard(status, "phones", status.rises, names, scores, baseline?.scores, withBar, ["Median", (each) => plain(each.median)]);
  const base = baseline?.evaluation?.text === scored.at(-1)?.text ? baseline?.evaluation : undefined;
  drawCard(status, "loss", status.evaluated_rises, names, evaluations, base, plain, ["All makers", (each) => plain(each.overall)]);
  drawRate(history);
}

function drawCard({ model, history, round, shipping }, id, rises, names, versions, base, pointOf, [summaryName, summaryOf]) {
  const order = positions(history);
  const ages = new Map([...order].map(([version, position]) => [version, order.get(history.at(-1).version) - position]));
  const line = (name, colour, counted, pointIn) => {
    const points = versions.map((each) => ({ version: each.version, basis: each.basis, ...pointIn(each) }));
    return { name, colour, counted, from: base ? pointIn(base) : undefined, points: points.filter((p) => Number.isFinite(p.value) && ages.has(p.version)) };
  };
  const series = names.map((name, i) =>
    line(name, `colour-${i % COLOURS}`, own(round.by_maker, name) ?? 0, (each) => pointOf(own(each.makers, name))),
  );
  series.push(line(summaryName, "overall", round.counted, summaryOf));

  const hasWords = series.some((each) => each.points.at(-1)?.words[0] !== undefined);
  const wordCells = (point) => (hasWords ? [0, 1].map((n) => (point?.words[n] === undefined ? "–" : percent(point.words[n]))) : []);
  const isOld = (point) => ages.get(point.version) > OLD_AFTER_VERSIONS;
  const makerRow = ({ name, colour, counted, from, points: { length, [length - 1]: last } }) => {
    const rising = rises.some((rise) => rise.maker === (colour === "overall" ? "all makers" : name));
    const label = [html("i", { class: `swatch ${colour}` }), name, rising ? [" ", pill("bad", "rising")] : []].flat();
    if (!last) return row(label, "–", "–", "–", "–", ...wordCells(), "–", count(counted));
    const change = last.basis === base?.basis ? last.value - from?.value : NaN;
    const signed = Number.isFinite(change) ? `${change < 0 ? "−" : "+"}${figure(Math.abs(change), 3)}` : "–";
    const made = row(
      label,
      [figure(last.value, 3), last.margin === undefined ? "" : html("small", { class: "quiet" }, ` ±${figure(last.margin, 3)}`)],
      html("span", { class: change > 0 ? "worse" : "" }, signed),
      percent(last.top1),
      percent(last.top3),
      ...wordCells(last),
      isOld(last) ? pill("warn", [whole(`${brief(last.version)},`), " old"]) : brief(last.version),
      count(counted),
    );
    made.classList.toggle("stale", isOld(last));
    return made;
  };
  const newest = series.at(-1).points.at(-1);
  const age = newest && isOld(newest) && `The newest scores are of version ${newest.version}, ${ages.get(newest.version)} versions ago.`;
  fill(`${id}-age`, age || "");
  const changed = new Set(versions.filter((each, i) => i && each.basis !== versions[i - 1].basis).map((each) => each.version));
  const marked = history.map((each) => ({ ...each, mark: changed.has(each.version) && "recipe" }));
  fill(
    id,
    series.some((each) => each.points.length)
      ? lines("Loss for each maker and version", series, marked, widthOf(id), 250)
      : empty(whyNone(history, round), " For your own text, run ", html("code", {}, `layerfold evaluate --text FOLDER --name ${model}`), "."),
  );
  const [number, role] = shipping.target ? [shipping.target.version, "the release"] : [0, "the first"];
  const lack = base ? "" : ", which has no such score";
  const notes = [
    `Changes are from version ${number}, ${role}${lack}.`,
    changed.size ? " Losses across a change of the recipe's window or precision cannot be compared." : "",
    versions.at(-1)?.median === null ? " Two makers have no median, since either could take it anywhere." : "",
  ];
  fill(`${id}-baseline`, versions.length ? notes : []);
  fill(`${id}-makers`, heading("Maker", "Loss", ["Since ", whole(brief(number))], "Top 1", "Top 3", ...(hasWords ? ["Word 1", "Word 3"] : []), "Version", "Counted now"), series.map(makerRow));
}

function whyNone(history, { settings: { privacy, quorum } }) {
  if (!history.some((each) => each.phones)) return "No scores yet. Phones send them with their updates.";
  const least = privacy === "off" ? `${count(Math.max(quorum, 2))} phones` : "enough phones, given the privacy noise,";
  return `No recent round had scores from ${least} of any one maker.`;
}

function drawRate(history) {
  const points = history.flatMap(({ version, rates }) => {
    const used = rates.filter((rate) => rate > 0).sort((a, b) => a - b);
    return used.length ? { version, value: used[used.length >> 1], low: used[0], high: used.at(-1) } : [];
  });
  const [last, short] = [points.at(-1), (rate) => figure(+rate.toPrecision(2))];
  const series = [{ name: "The median layer", colour: "colour-0", points }];
  fill("rate", last ? lines("The rate by version", series, history, widthOf("rate"), 170) : empty("No step yet."));
  fill("rate-now", last ? `Version ${last.version}: ${short(last.value)}, and from ${short(last.low)} to ${short(last.high)} across the layers.` : "");
}
