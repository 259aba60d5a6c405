// Holds a viewer's or a maker's token, polls the status, and says so plainly when what is shown is old.

import { byId, fill, prose } from "./dom.js";
import * as makers from "./maker.js";
import { drawModels, needsName, served } from "./models.js";
import { drawOutage, forgetNodes, rememberNodes } from "./outage.js";
import * as viewers from "./view.js";

const POLL_MS = 2000;
const PATIENCE_MS = 10000;
const TOKEN = "layerfold-token";
const MODEL = "layerfold-model";
const MODEL_ID = "layerfold-model-id"; // Of the chosen model, once this token has seen it listed.
const CONNECTING = { link: "connecting", colour: "" };

const PAGES = {
  viewer: { ...viewers, route: "/v1/admin/status?history=50&", main: document.querySelector("main") },
  maker: { ...makers, route: "/v1/maker?", main: byId("own") },
};
let page = PAGES.viewer;
let models = [];
let shown = null; // {status, at}
let listedAt = null; // When `models` came.
let failure = null; // What `show` was given, if the last poll failed.
let generation = 0; // Rises when the token or the model changes, so that a late answer to the old one is dropped.

function show({ link, colour = "bad", trouble = "", storage = [], reaches = "" }) {
  const signedIn = link !== undefined;
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = byId("link").hidden = !signedIn;
  byId("link").className = `pill ${colour}`;
  fill("link", link ?? "");
  byId("trouble").hidden = !trouble;
  fill("trouble", prose(trouble));
  drawOutage(storage, reaches);
  document.title = signedIn && link !== "live" ? `Layerfold: ${link}` : "Layerfold";
  for (const each of Object.values(PAGES)) each.main.hidden = !shown || each !== page;
  fill("versions", shown ? (trouble ? "Current version and release unknown" : page.headline(shown.status)) : "");
  drawModels(signedIn ? models : [], sessionStorage.getItem(MODEL), trouble ? null : shown?.status.overview);
  for (const part of [page.main, byId("overview")]) part.classList.toggle("old", Boolean(trouble));
  const at = shown?.at ?? (!byId("overview").hidden && listedAt);
  fill("as-of", trouble && at ? `What follows is old: the state at ${at.toLocaleTimeString()}.` : "");
  failure = signedIn && trouble ? { link, trouble, storage, reaches } : null;
}

function signOut(trouble) {
  generation++;
  shown = null;
  sessionStorage.removeItem(TOKEN);
  fill("notice");
  show({ trouble });
  byId("token").focus();
}

// This only chooses the route. The server judges the token.
function isMakers(token) {
  try {
    return [JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).aud].flat().includes("layerfold:maker");
  } catch {
    return false;
  }
}

function signIn(pasted) {
  const token = pasted.replace(/^\s*Bearer\s|\s/g, "");
  if (!/^[\w-]+\.[\w-]+\.[\w-]+$/.test(token)) return signOut("That is not a token: a token is three parts joined by dots.");
  if (token !== sessionStorage.getItem(TOKEN)) sessionStorage.removeItem(MODEL_ID); // It may be for other models.
  sessionStorage.setItem(TOKEN, token);
  [page, shown, models] = [isMakers(token) ? PAGES.maker : PAGES.viewer, null, []];
  fill("notice");
  show(CONNECTING);
  poll(token, ++generation);
}

async function ask(token, route) {
  try {
    const response = await fetch(route, {
      headers: { Authorization: `Bearer ${token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(PATIENCE_MS),
    });
    return { code: response.status, body: await response.json(), reaches: response.headers.get("Layerfold-Reaches") ?? "" };
  } catch {
    return {};
  }
}

// Says so if the chosen model is no longer the one that was shown. True if another name had to be chosen.
function followList(chosen) {
  const now = served(models).find(({ name }) => name === chosen) ?? served(models)[0];
  if (!now) return false;
  const seenId = sessionStorage.getItem(MODEL_ID);
  sessionStorage.setItem(MODEL, now.name);
  sessionStorage.setItem(MODEL_ID, now.id);
  if (seenId !== null && seenId !== now.id) {
    shown = null;
    fill("notice", `The model ${chosen} was deleted or lost. This is ${now.name === chosen ? "another of that name" : now.name}.`);
    show(failure ?? CONNECTING);
  }
  return now.name !== chosen;
}

async function poll(token, mine) {
  if (mine !== generation) return;
  const chosen = sessionStorage.getItem(MODEL);
  const query = new URLSearchParams(chosen ? { model: chosen } : {});
  const [listed, { code, body, reaches }] = await Promise.all([ask(token, "/v1/models"), ask(token, page.route + query)]);
  if (mine !== generation) return;
  if (Array.isArray(listed.body)) [models, listedAt] = [listed.body, new Date()];
  else if (code === 200) models = body?.overview?.models ?? []; // Or old rows would stand beside new figures.
  if (followList(chosen) && (chosen || code !== 200)) return poll(token, mine);
  if (code === 401 || code === 403) {
    forgetNodes();
    return signOut(`The server refused the token: ${body?.message ?? code}`);
  }
  setTimeout(poll, POLL_MS, token, mine);
  if (code === 200 && body?.round) {
    shown = { status: body, at: new Date() };
    const [colour, link] = page.verdict(body);
    show({ link, colour });
    page.draw(body);
    if (body.storage) rememberNodes(body);
  } else if (code) {
    show({ link: "unavailable", trouble: page.unavailable(code, body?.message), storage: body?.storage ?? [], reaches });
  } else {
    show({ link: "unreachable", trouble: page.unreachable(needsName(models, chosen) ? chosen : "") });
  }
}

// A fragment never reaches a server or a proxy's log. It is taken out of the address bar at once.
function start() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem(TOKEN);
  history.replaceState(null, "", location.pathname);
  if (token) signIn(token);
  else signOut();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value);
  event.target.reset();
});
byId("model").addEventListener("change", ({ target }) => {
  sessionStorage.setItem(MODEL, target.value);
  sessionStorage.setItem(MODEL_ID, served(models).find(({ name }) => name === target.value).id);
  shown = null;
  fill("notice");
  show(failure ?? CONNECTING);
  poll(sessionStorage.getItem(TOKEN), ++generation);
});
byId("sign-out").addEventListener("click", () => {
  forgetNodes();
  signOut();
});
addEventListener("resize", () => shown && page.draw(shown.status));
addEventListener("hashchange", start);
start();
