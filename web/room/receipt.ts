// Checking a receipt, and a copy of its files, with no network.

import * as v from "../verify/index.ts";
import { savedOn, signatures, tick, unanchored, whenSaved } from "./account.ts";
import { Catalogue } from "./catalogue.ts";
import { counted, facts, field, fill, h, legible, readable, soft } from "./dom.ts";
import { extent } from "./folder.ts";
import { type Page, hearsay, section } from "./page.ts";
import { genesis } from "./settings.ts";

/** A browser takes milliseconds to open a file, so several are read at once. Each holds at most one chunk in memory. */
const filesAtOnce = 32;

const bytesOf = async (blob: Blob) => new Uint8Array(await blob.arrayBuffer());
const alarm = (headline: string, text: string) => h("p.caution.alarm", { role: "alert" }, h("b", {}, headline + " "), text);

const within = (path: v.Path, places: Set<v.Path>): boolean => path !== "" && (places.has(path) || within(v.parentOf(path), places));

function destination(link: v.Entry): v.Path {
  const names = [];
  for (const name of `${v.parentOf(link.path)}/${link.target}`.split("/")) {
    if (name === "..") names.pop();
    else if (v.isName(name)) names.push(name);
  }
  return names.join("/");
}

/** Chromium gives each backslash in a path as a slash. A file's own name is told apart, but a folder's cannot be. */
const asShown = (path: v.Path): v.Path => v.parentOf(path).replaceAll("\\", "/") + path.slice(v.parentOf(path).length);

/** Chromium leaves out a file whose path is not. */
const isUTF8 = (path: v.Path) => v.toPath(v.utf8(new TextDecoder("utf-8", { ignoreBOM: true }).decode(v.pathBytes(path)))) === path;

function pathOf(file: File): v.Path {
  const folders = file.webkitRelativePath.slice(0, -file.name.length).replace(/^[^/]*\//, "");
  return asShown(v.toPath(v.utf8(folders + file.name)));
}

/**
 * compare holds the files that the reader chose against a receipt's. A browser shows no links. It may follow one, and
 * Chromium may leave out the very folder that one leads to. So a file that is absent from such a folder is only unseen.
 * One that is shown where the receipt has a link may be what the link leads to, or anything that has been put in its place.
 */
async function compare(receipt: v.Receipt, chosen: File[], progress: (done: number) => void) {
  const differences: string[] = [];
  const copies = new Map<v.Path, File>();
  for (const file of chosen) {
    const path = pathOf(file);
    if (copies.has(path)) differences.push(`${readable(path)} is shown twice, since this browser takes a backslash in a folder’s name for a slash`);
    copies.set(path, file);
  }
  const links = receipt.entries.filter((e) => e.kind === "link");
  const [linkPaths, linkedTo] = [new Set(links.map((e) => e.path)), new Set(links.map(destination))];
  const files = receipt.entries.filter((e) => e.kind === "file");
  const unseen: v.Path[] = [];
  async function check(entry: v.Entry) {
    const copy = copies.get(asShown(entry.path));
    copies.delete(asShown(entry.path));
    if (!copy && within(v.parentOf(entry.path), linkedTo)) unseen.push(entry.path);
    else if (!copy && !isUTF8(entry.path)) unseen.push(entry.path);
    else if (!copy) differences.push(`${readable(entry.path)} is missing`);
    else if (!(await v.matches(receipt.chunks, entry, { size: copy.size, read: (from, to) => bytesOf(copy.slice(from, to)) }))) differences.push(`${readable(entry.path)} differs`);
  }
  for (let done = 0; done < files.length; progress((done += filesAtOnce))) await Promise.all(files.slice(done, done + filesAtOnce).map(check));
  const atLinks = [...copies.keys()].filter((path) => within(path, linkPaths));
  for (const path of copies.keys()) if (!within(path, linkPaths)) differences.push(`${readable(path)} is not in the receipt`);
  const filled = new Set(receipt.entries.map((e) => v.parentOf(e.path)));
  const folders = receipt.entries.filter((e) => e.kind === "dir").map((e) => e.path);
  const doubts: [v.Path[], noun: string, why: string][] = [
    [unseen, "file", "It is missing, or this browser hides it because a link leads to its folder or its name is not UTF-8."],
    [links.map((e) => e.path), "link", "A browser cannot see links."],
    [atLinks, "file", "The receipt has a link there. This browser may have followed it, or something else may have taken its place."],
    [folders.filter((path) => !filled.has(path)), "empty folder", "A browser cannot see those."],
    [folders.filter((path) => v.baseOf(path).includes("\\")), "folder name", "A browser may take a backslash in it for a slash."],
  ];
  const uncompared = doubts.filter(([paths]) => paths.length).map(([paths, noun, why]) =>
    h("p.caution", {}, h("b", {}, `${counted(paths.length, noun)} could not be compared. `), paths.length > 1 ? "One is “" : "It is “", h("bdi", {}, readable(paths[0])), `”. ${why}`));
  return { differences, compared: files.length - unseen.length, uncompared };
}

function comparison(page: Page, receipt: v.Receipt): HTMLElement {
  const result = h("div", { role: "status" });
  const report = async () => {
    const progress = h<HTMLProgressElement>("progress", { max: `${receipt.folder.files}`, "aria-label": "Files compared" });
    fill(result, progress);
    const { differences: found, compared, uncompared } = await compare(receipt, [...input.files!], (done) => (progress.value = done));
    if (!progress.isConnected) return; // The reader has chosen another folder since.
    const blindSpot = soft("This browser would not show a link that has been added, the folder that one leads to, an empty folder, or a name that is not UTF-8, and may take a backslash in a folder’s name for a slash. The command ",
      h("code", {}, "lanternpost verify"), " compares all of those too.");
    const same = ` It compared ${counted(compared, "file")} byte for byte, and found no difference.`;
    if (!found.length && uncompared.length) return fill(result, h("p.seal.doubtful", {}, h("b", {}, "This browser can compare only a part of this folder."), same), ...uncompared, blindSpot);
    if (!found.length) return fill(result, h("p.seal", {}, h("b", {}, "Every file in the receipt is there, and this browser sees no other."), same), blindSpot);
    const list = new Catalogue("difference", 500, h("ul.differences"));
    for (const text of found) list.add({ name: text, make: () => h("li", {}, text) });
    list.draw();
    fill(result, alarm("The files do not match.", "That folder is not the one that was saved."), ...uncompared, list.element);
  };
  const input = h<HTMLInputElement>("input", { type: "file", webkitdirectory: "", change: () => report().catch(page.fail) });
  return h("div.step", {}, field("A folder on this device to compare with it", input), result);
}

export function showReceipt(page: Page) {
  const [result, account] = [h("div"), h("div")];
  const check = async () => {
    const file = input.files![0];
    fill(account);
    fill(result, file && h("p.waiting", { role: "status" }, "Checking…"));
    if (!file) return;
    const outcome = await v.verifyReceipt(genesis, await bytesOf(file), BigInt(Date.now())).catch((error) => (error instanceof v.Invalid ? error : Promise.reject(error)));
    if (file !== input.files![0]) return;
    if (outcome instanceof v.UnknownCouncil) return fill(result, h("p.caution", { role: "alert" }, h("b", {}, "This page is too old to tell. "), "The receipt names stewards who are newer than it knows. Check it with a newer copy."));
    if (outcome instanceof v.Invalid) return fill(result, alarm("This receipt proves nothing.", `It fails the check: ${outcome.message}.`));
    const { proven, folder } = outcome;
    fill(result,
      h(proven.verdict === "anchored" ? "p.seal" : "p.seal.doubtful", { role: "status" }, h("b", {}, "The receipt is valid."), ` Revision ${v.formatRevision(proven.revision)}, ${savedOn(proven)}.`),
      unanchored(proven),
      facts({ Title: legible(folder.label?.title ?? ""), Note: folder.label?.note, Folder: legible(proven.name), Collection: h("code", {}, v.hex(proven.collection)), Contents: extent(folder) }),
      comparison(page, outcome),
    );
    fill(account, section("What this browser checked", h("ul.ticks", {}, signatures(proven), tick("Every name and hash in the receipt is part of that revision."))), whenSaved(proven, folder.label?.date));
  };
  const input: HTMLInputElement = h("input", { type: "file", change: () => check().catch(page.fail) });
  page.show("Check a receipt", {
    lead: [h("p.note", {}, "A receipt proves that certain files were saved, and when. It is checked on this device, with no network, and nothing that you choose leaves it.")],
    body: [h("div.step", {}, field("The receipt", input), soft("The command ", h("code", {}, "lanternpost receipt"), " writes one."), result)],
    aside: [account, hearsay("A receipt does not show that the network still has the files, or that there is no newer revision. A browser cannot see links or empty folders, so it compares only files.")],
  });
}
