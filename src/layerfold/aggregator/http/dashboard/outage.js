// Says which nodes are down while the ledger is. No token can be checked then, so the server names no node.
// It gives a bit for each node, in the order of their names, and this browser remembers the names from a status.

import { byId, date, fill, html, pill, row } from "./dom.js";
import { kindOf, storageRows } from "./view.js";

const NODES = "layerfold-nodes";

// Unlike the token, the names outlast the tab, since an operator who is paged opens a new one.
export function rememberNodes({ storage, date }) {
  const nodes = storage.map(({ name, holds }) => ({ name, holds })).sort((a, b) => (a.name < b.name ? -1 : 1));
  localStorage.setItem(NODES, JSON.stringify({ nodes, date }));
}

export const forgetNodes = () => localStorage.removeItem(NODES);

// `storage` is from a server that could check the token. Otherwise there is only `reaches`.
export function drawOutage(storage, reaches) {
  byId("outage").hidden = !storage.length && !reaches;
  fill("outage", storage.length ? storageRows(storage) : reachedRows([...reaches]));
}

function reachedRows(bits) {
  const known = JSON.parse(localStorage.getItem(NODES));
  const nodes = known?.nodes.length === bits.length ? known.nodes : null;
  const caption = nodes
    ? `The nodes as this aggregator finds them now, under the names that they had on ${date(known.date)}.`
    : "The nodes as this aggregator finds them now, in the order of their names. It gives no name without the ledger.";
  const nodeRow = (bit, i) =>
    row(nodes?.[i].name ?? `Node ${i + 1}`, nodes ? kindOf(nodes[i]) : "", bit === "1" ? pill("", "answers") : pill("bad", "down"), "");
  return [html("caption", { class: "quiet" }, caption), ...bits.map(nodeRow)];
}
