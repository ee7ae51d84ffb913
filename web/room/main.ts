// The reading room: it shows what the address names, each time that the address changes.

import { showCollection, showHome } from "./collections.ts";
import { showFolder, showHistory } from "./folder.ts";
import { Problem } from "./gateway.ts";
import { Page } from "./page.ts";
import { type Place, parsePlace } from "./place.ts";
import { showReceipt } from "./receipt.ts";

async function show(page: Page, place?: Place) {
  if (["", "#/"].includes(location.hash)) return showHome(page);
  if (location.hash === "#/receipt") return showReceipt(page);
  page.crumbs();
  if (!place) throw new Problem("This link is damaged", "It does not name a collection, a folder or a file. Perhaps a part of it was lost in copying, or a full stop or a bracket was added at its end.");
  if (!place.name) return showCollection(page, place.collection);
  return (place.history ? showHistory : showFolder)(page, { ...place, name: place.name });
}

let page: Page | undefined;

function visit() {
  const place = parsePlace(location.hash);
  page?.leave();
  page = new Page(place, visit, !!page);
  show(page, place).catch(page.fail);
}

addEventListener("hashchange", visit);
visit();
