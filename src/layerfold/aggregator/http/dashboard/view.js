// Draws one answer of GET /v1/admin/status.

import { brief } from "./axes.js";
import { drawCoverage } from "./coverage.js";
import { banners, byId, count, date, fill, fillList, html, pill, prose, row } from "./dom.js";
import { drawScores } from "./scores.js";
import { drawShipping } from "./shipping.js";

const DAY_S = 86400;
const SYMBOLS = { epsilon: "ε", delta: "δ" };
const FAULTS = { down: "down", stranger: "stranger", empty: "empty", disk: "disk", ledger_full: "ledger full" };

const clock = (seconds) => `${Math.floor(seconds / 60)}:${`${Math.floor(seconds % 60)}`.padStart(2, "0")}`;
const bytes = (size) => `${count(+(size / 1e9).toPrecision(3))} GB`;

function span(seconds) {
  const [unit, size] = seconds < 7200 ? ["minute", 60] : seconds < 2 * DAY_S ? ["hour", 3600] : ["day", DAY_S];
  return new Intl.NumberFormat("en", { style: "unit", unit, unitDisplay: "long" }).format(Math.round(Math.max(0, seconds) / size));
}

export function headline({ version, on_trial, shipping: { number, target } }) {
  const released = target ? `release ${number} is version ${target.version}` : on_trial.length ? [] : "nothing released";
  return [`Version ${version} published`, released, on_trial.map((one) => `version ${one} on trial`)].flat().join(" · ");
}

export function draw(status) {
  fill("warnings", banners([...status.warnings, status.upgrade].filter(Boolean)));
  drawRound(status);
  drawFacts(status);
  drawCoverage(status);
  drawScores(status);
  drawShipping(status);
  fillList("dropped", status.dropped_lines);
  fill("nodes", aggregatorRows(status), storageRows(status.storage), holderRows(status));
  drawRefusals(status);
}

// The banner for an aggregator that gives no status. `model` is empty where commands need no name.
export function unreachable(model) {
  const words = "This aggregator does not answer. Any other one serves the same page, and `layerfold status` asks them all.";
  return model ? words.replace("status`", () => `status --name ${model}\``) : words;
}

export const unavailable = (code, message) => message || `The server answered ${code}, with no status.`;

// The colour and the words of the header's pill.
export function verdict({ aggregators, absent, storage, warnings, round, paused, stalled, state }) {
  if (stalled) return ["bad", state];
  const unwell = absent.length + aggregators.filter((one) => one.trouble).length + storage.filter((one) => !one.ready).length;
  if (unwell) return ["bad", `${unwell} ${unwell > 1 ? "servers" : "server"} not ready`];
  if (warnings.length) return ["warn", `${warnings.length} ${warnings.length > 1 ? "warnings" : "warning"}`];
  if (paused) return ["warn", "paused"];
  return round.elapsed_s > round.settings.deadline_s + round.settings.quorum_wait_s ? ["warn", "round late"] : ["good", "live"];
}

function drawRound({ round, paused, stalled, waiting_for }) {
  const { goal, deadline_s } = round.settings;
  const atQuorum = round.by_layer.slice(round.first_layer).filter((phones) => phones >= round.quorum).length;
  const meter = (label, value, max, format, late = false) =>
    html(
      "label",
      { class: late ? "late" : "" },
      html("span", { class: "quiet" }, label),
      html("span", {}, html("b", {}, format(value)), ` of ${format(max)}`),
      html("progress", { value, max }),
    );
  fill("round-number", `Round ${round.number}`);
  fill("phase", paused ? "paused" : round.phase);
  byId("phase").className = paused ? "pill warn" : "pill";
  byId("waiting-for").className = stalled ? "bad" : "";
  fill("waiting-for", prose(waiting_for));
  fill(
    "meters",
    meter(`Counted (${count(round.invited)} invited)`, round.counted, goal, count),
    meter("Layers at Q", atQuorum, round.by_layer.length - round.first_layer, count),
    meter("Time used", Math.max(0, round.elapsed_s), deadline_s, clock, round.elapsed_s > deadline_s),
  );
}

function pendingPrivacy(now, next) {
  if (JSON.stringify(now) === JSON.stringify(next)) return "";
  if (next === "off") return "From the next round: off, with no noise";
  const changed = Object.keys(next).filter((name) => (now === "off" ? name in SYMBOLS : next[name] !== now[name]));
  return `From the next round: ${changed.map((name) => `${SYMBOLS[name] ?? name} = ${next[name]}`).join(", ")}`;
}

function privacyFact({ privacy, round, next_settings, unprotected = [], unsettled }) {
  const budget = round.settings.privacy;
  const spent = `ε = ${Math.ceil(100 * (privacy?.epsilon ?? 0)) / 100}`;
  const bare = unprotected.map(([first, last]) => (first === last ? brief(first) : `${brief(first)} to ${brief(last)}`));
  const cautions = [
    pendingPrivacy(budget, next_settings.privacy),
    unsettled ? "Unsettled since a recovery: more may have been spent" : "",
    budget !== "off" && bare.length ? `Without privacy, or perhaps so: rounds ${bare.join(", ")}` : "",
  ].flatMap((words) => (words ? html("span", { class: "caution warn" }, words) : []));
  if (budget === "off") return ["Off", [privacy ? `earlier private rounds spent ${spent}` : "no noise is added", ...cautions]];
  const rounds = `${count(privacy?.rounds ?? 0)} of ${count(budget.rounds)} rounds, δ = ${budget.delta}`;
  return [`${spent} of ${budget.epsilon}`, [rounds, html("progress", { value: privacy?.epsilon ?? 0, max: budget.epsilon }), ...cautions]];
}

function drawFacts(status) {
  const { backup, certificates, disks_full_in_s, retention, storage } = status;
  const fact = (label, value, note) =>
    html("div", { class: "card" }, html("dt", { class: "quiet" }, label), html("dd", {}, html("b", {}, value), html("span", { class: "quiet" }, note)));
  const free = storage.flatMap((node) => (node.holds === "ledger" ? [] : (node.free_bytes ?? [])));
  const kept = retention.versions ? `${count(retention.versions)} versions kept${retention.thin ? ", then thinned" : ""}` : "every version kept";
  const first = Object.entries(certificates).sort((a, b) => a[1] - b[1])[0];
  fill(
    "facts",
    fact("Privacy budget", ...privacyFact(status)),
    fact(status.overview ? "First disk full, by this model alone" : "First disk full", disks_full_in_s === null ? "Not in sight" : `In ${span(disks_full_in_s)}`, `${free.length ? `${bytes(Math.min(...free))} free, ` : ""}${kept}`),
    fact("Last backup", ...(backup ? [`${span(status.date - backup.taken_at)} ago`, `version ${backup.version}`] : ["None", prose("run `layerfold backup FOLDER`")])),
    fact("First certificate ends", ...(first ? [`In ${span(first[1] - status.date)}`, first[0]] : ["No TLS", ""])),
  );
}

const aggregatorRows = ({ aggregators, absent }) => [
  ...aggregators.map(({ name, trouble, leader, open_uploads }) =>
    trouble
      ? row(name, "aggregator", pill("bad", "not ready"), trouble)
      : row(name, "aggregator", pill("good", leader ? "leader" : "up"), `open uploads: ${count(open_uploads)}`),
  ),
  ...absent.map(({ name, since }) => row(name, "aggregator", pill("bad", "gone"), `since ${date(since)}`)),
];

export const kindOf = ({ holds }) => (holds === "ledger" ? "ledger" : "storage");

export const storageRows = (storage) =>
  storage.map(({ name, url, ready, detail, fault, holds }) =>
    ready
      ? row(name, kindOf({ holds }), pill("good", "ready"), prose(detail === "ready" ? url : detail))
      : row(name, kindOf({ holds }), pill("bad", FAULTS[fault] ?? "not ready"), prose(detail)),
  );

const holderRows = ({ holders = [] }) =>
  holders.map(({ name, url, trouble }) =>
    row(name, "key holder", trouble ? pill("bad", "not ready") : pill("good", "ready"), trouble || url),
  );

function drawRefusals({ refusals }) {
  const reasons = Object.entries(refusals).sort((a, b) => b[1] - a[1]);
  const bar = (value) => html("progress", { value, max: reasons[0][1], "aria-hidden": true });
  const rows = reasons.map(([reason, number]) => row(html("code", {}, reason), bar(number), count(number)));
  fill("refusals", rows.length ? rows : row(html("span", { class: "quiet" }, "None")));
}
