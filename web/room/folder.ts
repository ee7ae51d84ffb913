// The views of one folder: what is at a path in it, and its revisions.

import * as v from "../verify/index.ts";
import { account, evidence, pruning, savedOn, seal, tick } from "./account.ts";
import { Catalogue, type Item } from "./catalogue.ts";
import { type Child, counted, facts, fill, h, legible, link, moment, p, readable, shortDay, size, soft } from "./dom.ts";
import { listDoubts } from "./doubts.ts";
import { FileView, typeOf } from "./file.ts";
import { type Edition, Gateway, Lie, Problem, noSuchName } from "./gateway.ts";
import { type Crumb, type Page, hearsay, section } from "./page.ts";
import { type Place, escapePath, linkTo, pinned } from "./place.ts";
import { collectionTitle, gatewayURL } from "./settings.ts";

const milliseconds = (e: v.Entry) => e.modified / 1_000_000n;
export const extent = (f: v.Folder) => `${counted(f.files, "file")}, ${size(f.bytes)}`;

function crumbs(place: Place, title: string, path: v.Path): Crumb[] {
  const names = path ? path.split("/") : [];
  const at = (n: number) => linkTo({ ...place, history: false, path: names.slice(0, n).join("/") });
  const all = [title, ...names.map(readable)].map((text, n): Crumb => [text, at(n)]);
  return [[collectionTitle(place.collection), linkTo({ collection: place.collection })], ...(place.history ? all : all.slice(0, -1))];
}

export async function showFolder(page: Page, place: Place & { name: string }) {
  const gateway = new Gateway(place.collection, page.fetching);
  const path = place.path ?? "";
  page.crumbs(...crumbs(place, legible(place.name), path));
  const edition = await gateway.open(place.name, place.revision, place.manifest);
  if (!v.isManifest(edition.bytes)) return showBlock(page, place, edition, gateway);

  const folder = v.parseManifest(edition.bytes);
  const title = legible(folder.label?.title || place.name);
  page.crumbs(...crumbs(place, title, path));
  const entry = path ? await folder.lookUp(gateway.chunks, path) : undefined;
  if (path && !entry) throw new Problem("Not in this revision", `Revision ${v.formatRevision(edition.proven.revision)} has nothing called “${readable(path)}”, and this browser has checked that.`, edition);
  if (entry?.kind === "file") return showFile(page, place, edition, folder, entry, gateway);

  const show = (...body: Child[]) => page.show(entry ? readable(v.baseOf(path)) : title, {
    lead: [!entry && !!folder.label?.note && h("p.note", { dir: "auto" }, folder.label.note), !entry && soft(`${extent(folder)} in all`), ...seal(edition, place, gateway, "Checked by this browser.")],
    body,
    aside: [...account(edition, place, folder.label?.date, tick("Every name, size and date in this list is what was saved in that revision, and none has been left out.")), evidence(page, edition, gateway, gateway.chunks)],
  });
  if (entry?.kind === "link") return show(h("p.blank", {}, `This is a link to “${readable(entry.target!)}”. Links are kept, but never followed.`));

  const rows = h("tbody");
  const header = h("tr", {}, ...["Name", "Size", "Changed"].map((text) => h("th", { scope: "col" }, text)));
  const catalogue = new Catalogue("item", 500, rows, { container: h("table", {}, h("thead", {}, header), rows), spot: page.spot });
  const item = (e: v.Entry): Item => {
    const below = readable(e.path.slice(path ? path.length + 1 : 0));
    return { name: readable(v.baseOf(e.path)), path: below, first: e.kind === "dir", make: () => row(place, e, below) };
  };
  catalogue.alsoSearch((async function* () {
    for await (const e of folder.listDeeper(gateway.chunks, path)) {
      if (page.signal.aborted) return;
      yield item(e);
    }
  })(), page.fail);
  let count = 0;
  for await (const e of folder.list(gateway.chunks, path)) {
    catalogue.add(item(e));
    if (++count % 2000 > 0) continue;
    catalogue.loading = true;
    catalogue.draw();
    if (!catalogue.element.isConnected) show(catalogue.element);
  }
  catalogue.loading = false;
  catalogue.draw();
  if (!catalogue.element.isConnected) show(count ? catalogue.element : h("p.blank", {}, "This folder is empty."));
}

function row(place: Place, e: v.Entry, name: string): HTMLElement {
  const icon = e.kind === "file" ? typeOf(name).split("/")[0] || "file" : e.kind;
  return h("tr", {},
    h("td", {}, h(`a.entry.${icon}`, { href: linkTo({ ...place, path: e.path }) }, h("bdi", {}, name))),
    h("td", {}, { file: size(e.size), dir: "folder", link: "link" }[e.kind]),
    h("td", {}, shortDay(milliseconds(e))),
  );
}

function showFile(page: Page, place: Place, edition: Edition, folder: v.Folder, file: v.Entry, gateway: Gateway) {
  const name = readable(v.baseOf(file.path));
  const stored = `${gatewayURL()}/files/${place.collection}/${encodeURIComponent(edition.proven.name)}/${escapePath(file.path)}?revision=${v.formatRevision(edition.proven.revision)}`;
  const view = new FileView(page, name, file, gateway.chunks, /\.(x?html?|pdf)$/i.test(name) && link(stored, "Open at the gateway, unchecked"));
  page.show(name, {
    lead: seal(edition, place, gateway, view.verdict),
    body: [view.actions, view.preview, facts({
      "Size": counted(file.size, "byte"),
      "Last changed": `${moment(milliseconds(file))}, by its writer’s clock`,
      "SHA-256": file.sha256 && h("code", {}, v.hex(file.sha256)),
    })],
    aside: [...account(edition, place, folder.label?.date, view.checked), evidence(page, edition, gateway, gateway.chunks)],
  });
  return view.showPreview();
}

/** showBlock shows a block that is not a folder, as a file of one chunk. */
function showBlock(page: Page, place: Place, edition: Edition, gateway: Gateway) {
  const { name, content: hash, revision } = edition.proven;
  if (place.path) throw new Problem("Not in this revision", `In revision ${v.formatRevision(revision)}, “${legible(name)}” is a single block and not a folder.`, edition);
  const size = BigInt(edition.bytes.length);
  const view = new FileView(page, legible(name), { path: "", kind: "file", permissions: 0, modified: 0n, size, content: { size, depth: 0, hash } }, async () => edition.bytes);
  page.show(legible(name), {
    lead: seal(edition, place, gateway, view.verdict),
    body: [view.actions, view.preview],
    aside: [...account(edition, place, undefined, view.checked), evidence(page, edition, gateway)],
  });
  return view.showPreview();
}

export async function showHistory(page: Page, place: Place & { name: string }) {
  const gateway = new Gateway(place.collection, page.fetching);
  const trail = (title: string) => page.crumbs(...crumbs({ ...place, revision: undefined }, legible(title), place.path ?? ""));
  trail(place.name);
  const { proofs, newest, cut, hearsay: said } = await gateway.history(place.name);
  if (!newest) throw noSuchName(place.name, said);

  async function describe(item: HTMLElement, proof: v.Bytes) {
    const proven = await gateway.verify(place.name, proof);
    if (v.below(newest!.revision, proven.revision)) throw new Lie("The gateway is showing the past", "It put an older revision at the head of this list.");
    const number = `Revision ${v.formatRevision(proven.revision)}`;
    const when = [savedOn(proven), proven.verdict !== "anchored" && `its proof is ${proven.verdict}`, proof === proofs[0] && "the newest that the gateway lists"].filter(Boolean).join(" · ");
    if (proven.deleted) return fill(item, h("h2", {}, number), p(proven.keepFrom ? `It had been withdrawn by then. ${pruning(proven)}` : "It was withdrawn."), soft(when));
    const heading = h("h2", {}, link(linkTo(pinned(proven, place.path)), number));
    fill(item, heading, proven.keepFrom && p(pruning(proven)), soft(when));
    // One revision whose contents are lost must not hide the others.
    const bytes = await gateway.content(proven).catch((error) => (error instanceof Lie ? Promise.reject(error) : undefined));
    const folder = bytes && v.isManifest(bytes) ? v.parseManifest(bytes) : undefined;
    if (proof === proofs[0] && folder?.label?.title) trail(folder.label.title);
    item.lastChild!.replaceWith(soft(`${folder ? extent(folder) : bytes ? size(bytes.length) : "Its contents cannot be had just now"} · ${when}`));
    if (folder?.label) item.append(soft(`Its writer’s clock said ${moment(folder.label.date)}.`));
    if (folder?.label?.note) heading.after(h("p", { dir: "auto" }, folder.label.note));
  }

  const catalogue = new Catalogue("revision", 25, h("ol.shelf"), { asAdded: true, spot: page.spot });
  for (const proof of proofs) {
    const make = () => {
      const item = h("li", {}, soft("Checking…"));
      describe(item, proof).catch(page.fail);
      return item;
    };
    catalogue.add({ name: "", make });
  }
  catalogue.draw();
  page.show("Revisions", {
    lead: [
      h("p.note", {}, "Each revision is the whole folder or block as it was saved at one time."),
      ...listDoubts(said, "some revisions may be missing from this list"),
      cut && h("p.caution", {}, `Only the newest ${proofs.length.toLocaleString("en")} revisions are listed, which is all that this page can take. “lanternpost log” lists the rest.`),
    ],
    body: [catalogue.element],
    aside: [
      section("What this browser checked", h("ul.ticks", {}, tick("Each revision shown has a valid proof, and its note and size are those that were saved."), tick("The list reaches the newest revision that this browser has seen."))),
      hearsay("That no revision is left out is the gateway’s word."),
    ],
  });
}
