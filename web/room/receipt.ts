// Checking a receipt, and a copy of its files, with no network.

import * as v from "../verify/index.ts";
import { savedOn, signatures, tick, whenSaved } from "./account.ts";
import { Catalogue } from "./catalogue.ts";
import { counted, facts, field, fill, h, legible, readable, soft } from "./dom.ts";
import { receiptDoubts } from "./doubts.ts";
import { extent } from "./folder.ts";
import { type Page, hearsay, section } from "./page.ts";
import { genesis } from "./settings.ts";

/** A browser takes milliseconds to open a file, so several are read at once. Each holds at most one chunk in memory. */
const filesAtOnce = 32;

const bytesOf = async (blob: Blob) => new Uint8Array(await blob.arrayBuffer());
const alarm = (headline: string, text: string) => h("p.caution.alarm", { role: "alert" }, h("b", {}, headline + " "), text);

const within = (path: v.Path, places: Set<v.Path>): boolean => path !== "" && (places.has(path) || within(v.parentOf(path), places));

/** maxLinks is how many links Linux follows in one path. */
const maxLinks = 40;

/** destination returns where a path leads through links with these targets, unless that is out of the folder or round in a circle. */
function destination(path: v.Path, targets: Map<v.Path, v.Path>): v.Path | undefined {
  const [names, left] = [[] as string[], path.split("/")];
  for (let followed = 0; left.length; ) {
    const name = left.shift()!;
    if (name === ".." && !names.pop()) return;
    if (!v.isName(name)) continue;
    const target = targets.get([...names, name].join("/"));
    if (target === undefined) names.push(name);
    else if (target.startsWith("/") || ++followed > maxLinks) return;
    else left.unshift(...target.split("/"));
  }
  return names.join("/");
}

/** endingsOf returns where in the folder a target may lead that is absolute, or that leaves the folder and may come back. */
const endingsOf = (target: v.Path): v.Path[] => target.split("/").filter(v.isName).map((_, i, names) => names.slice(i).join("/"));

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
  const [linkPaths, targets] = [new Set(links.map((e) => e.path)), new Map(links.map((e) => [e.path, e.target!]))];
  const linkedTo = new Set(links.flatMap((e) => destination(e.path, targets) ?? endingsOf(e.target!)));
  const files = receipt.entries.filter((e) => e.kind === "file");
  // A file that is shown below a link is a copy of the one to which that leads, or else the link has been replaced.
  const atLinks = [...copies.keys()].filter((path) => within(path, linkPaths));
  const shown = new Map<v.Path, File[]>();
  for (const [path, copy] of copies) {
    const real = linkPaths.has(path) ? undefined : destination(path, targets);
    if (real !== undefined) shown.set(asShown(real), [...(shown.get(asShown(real)) ?? []), copy]);
  }
  const foldersShown = new Set([...shown.keys()].map(v.parentOf));
  const unseen: v.Path[] = [];
  async function check(entry: v.Entry) {
    const path = asShown(entry.path);
    const found = shown.get(path) ?? [];
    shown.delete(path);
    const mayBeHidden = !isUTF8(entry.path) || (within(v.parentOf(entry.path), linkedTo) && !foldersShown.has(v.parentOf(path)));
    if (!found.length) return mayBeHidden ? unseen.push(entry.path) : differences.push(`${readable(entry.path)} is missing`);
    for (const copy of found) {
      if (!(await v.matches(receipt.chunks, entry, { size: copy.size, read: (from, to) => bytesOf(copy.slice(from, to)) }))) return differences.push(`${readable(entry.path)} differs`);
    }
  }
  for (let done = 0; done < files.length; progress((done += filesAtOnce))) await Promise.all(files.slice(done, done + filesAtOnce).map(check));
  for (const path of shown.keys()) differences.push(`${readable(path)} is not in the receipt`);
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
    if (proven.altered) return fill(result, alarm("This receipt has been altered.", "It fails the check: a bridge does not lead to the history of its stewards."));
    fill(result,
      h(proven.verdict === "anchored" && !proven.unchecked ? "p.seal" : "p.seal.doubtful", { role: "status" }, h("b", {}, proven.unchecked ? "The receipt is unchecked." : "The receipt is valid."), ` Revision ${v.formatRevision(proven.revision)}, ${savedOn(proven)}.`),
      ...receiptDoubts(proven),
      facts({ Title: legible(folder.label?.title ?? ""), Note: folder.label?.note, Folder: legible(proven.name), Collection: h("code", {}, v.hex(proven.collection)), Contents: extent(folder) }),
      comparison(page, outcome),
    );
    fill(account, section("What this browser checked", h("ul.ticks", {}, signatures(proven), tick("Every name and hash in the receipt is part of that revision."))), whenSaved(proven, folder.label?.date));
  };
  // Chromium sends "cancel" when the same path is chosen again, though the file there may be another by now.
  const chosen = () => check().catch(page.fail);
  const input: HTMLInputElement = h("input", { type: "file", change: chosen, cancel: chosen });
  page.show("Check a receipt", {
    lead: [h("p.note", {}, "A receipt proves that certain files were saved, and when. It is checked on this device, with no network, and nothing that you choose leaves it.")],
    body: [h("div.step", {}, field("The receipt", input), soft("The command ", h("code", {}, "lanternpost receipt"), " writes one."), result)],
    aside: [account, hearsay("A receipt does not show that the network still has the files, or that there is no newer revision. A browser cannot see links or empty folders, so it compares only files.")],
  });
}
