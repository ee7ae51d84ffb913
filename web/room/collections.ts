// The first page, and the folders of one collection.

import * as v from "../verify/index.ts";
import { savedOn, tick } from "./account.ts";
import { Catalogue } from "./catalogue.ts";
import { field, fill, h, legible, link, p, soft } from "./dom.ts";
import { doubts, listDoubts } from "./doubts.ts";
import { collectionsSeen, foldersSeen } from "./floors.ts";
import { extent } from "./folder.ts";
import { Gateway, Lie, Problem, Withdrawn, distrustCache } from "./gateway.ts";
import { type Page, hearsay, section } from "./page.ts";
import { linkTo, parsePlace } from "./place.ts";
import { collectionTitle, gatewayKey, gatewayURL, genesis, memory, settings } from "./settings.ts";

/** ask is a form with one field. `take` returns what to tell the reader. */
function ask(label: string, action: string, attributes: Record<string, string>, take: (answer: string) => string): HTMLElement {
  const input = h<HTMLInputElement>("input", { required: "", autocomplete: "off", spellcheck: "false", ...attributes });
  const reply = h("p.soft", { role: "status" });
  const submit = (event: Event) => {
    event.preventDefault();
    reply.textContent = take(input.value.trim());
  };
  return h("form", { submit }, field(label, input), h("button", {}, action), reply);
}

function chooseGateway(address: string): string {
  memory.set(gatewayKey, address.replace(/\/read\/?(#.*)?$/, ""));
  return `This page now reads through ${gatewayURL()}.`;
}

function follow(answer: string): string {
  const [address, fragment = `/${answer}`] = answer.split("#");
  if (answer.includes("#/") && !parsePlace(`#${fragment}`)) return "This link is damaged. Perhaps a part of it was lost in copying, or something was added at its end.";
  if (!parsePlace(`#${fragment}`)) return "That is neither a link to a reading room nor a collection’s id, which has 64 letters and digits.";
  if (settings.standalone && !gatewayURL() && /^https?:/.test(address)) chooseGateway(address);
  location.hash = fragment;
  return "";
}

export function showHome(page: Page) {
  const ids = new Set([...(settings.shelf ?? []).map((c) => c.id), ...collectionsSeen()]);
  page.show("Collections", {
    lead: [h("p.note", {}, "Everything here is kept by many hands, and comes with proof of what was saved. Your own browser checks that proof before it shows you anything.")],
    body: [
      settings.standalone && ask("The gateway to read through", "Use it", { type: "url", pattern: "https?://.+", value: gatewayURL(), placeholder: "https://" }, chooseGateway),
      ids.size > 0 && h("ul.shelf", {}, ...[...ids].map((id) => h("li", {}, h("h2", {}, link(linkTo({ collection: id }), collectionTitle(id))), soft(h("code", {}, id))))),
      ask("Open a cited link, or another collection by its id", "Open", {}, follow),
    ],
    aside: [
      settings.standalone
        ? section("Your own copy", p("This page is a file that you keep. It has the network’s founding record inside it, and checks whatever any gateway sends against that."))
        : section("A copy of your own",
            p("A dishonest gateway could alter this page along with the files. A copy that you keep does the same checks against any gateway, and checks receipts with no network at all."),
            p(h("a", { href: "reading-room.html", download: "" }, "Save a copy"), " if you trust this gateway today, or have one made by ", h("code", {}, "lanternpost reading-room"), "."),
          ),
      section("The network", p(`It is called “${legible(genesis.name)}”. Its id, which you can compare with one from another source, is:`), soft(h("code", {}, v.hex(genesis.network)))),
    ],
  });
}

export async function showCollection(page: Page, collection: string) {
  const gateway = new Gateway(collection, page.fetching);
  page.crumbs();
  const { items, ...said } = await gateway.folders();
  // A folder that this browser has seen is asked for even if the gateway no longer lists it.
  const titles = new Map([...foldersSeen(collection).map((name) => [name, ""] as const), ...items.map((f) => [f.name, f.title] as const)]);

  async function describe(item: HTMLElement, name: string) {
    const heading = (title: string) => h("h2", {}, link(linkTo({ collection, name }), h("bdi", {}, legible(title))));
    try {
      const edition = await gateway.open(name);
      const folder = v.isManifest(edition.bytes) ? v.parseManifest(edition.bytes) : undefined;
      const title = folder?.label?.title || name;
      const about = [title !== name && legible(name), folder ? extent(folder) : "a single block", savedOn(edition.proven)];
      fill(item, heading(title), soft(about.filter(Boolean).join(" · ")), ...doubts(edition, false));
    } catch (error) {
      if (error instanceof Lie) distrustCache();
      if (error instanceof Withdrawn) return fill(item, heading(name), soft("Withdrawn"), ...doubts(error.restsOn!, false));
      const said = error instanceof Problem ? error : new Problem("This folder is malformed", "");
      fill(item, heading(name), h(error instanceof Lie ? "p.caution.alarm" : "p.caution", { role: "alert" }, h("b", {}, `${error instanceof Lie ? "Warning. " : ""}${said.headline}. `), said.message));
    }
  }

  const catalogue = new Catalogue("folder", 25, h("ul.shelf"), { spot: page.spot, scope: ". Open one to search its files." });
  for (const [name, title] of titles) {
    const make = () => {
      const item = h("li", {}, soft("Checking…"));
      describe(item, name);
      return item;
    };
    catalogue.add({ name: `${name}\n${title}`, order: title || name, make });
  }
  catalogue.draw();
  page.show(collectionTitle(collection), {
    lead: [soft(h("code", {}, collection)), ...listDoubts(said, "some folders may be missing from this list")],
    body: [titles.size ? catalogue.element : h("p.blank", {}, "The gateway lists no folders in this collection. A mistyped id ends like this too.")],
    aside: [
      section("What this browser checked", h("ul.ticks", {}, tick("Each folder that is shown without a warning has a valid proof, and its title and size are those that were saved."))),
      hearsay("That this list is complete is the gateway’s word, except that it cannot hide a folder that this browser has seen before."),
    ],
  });
}
