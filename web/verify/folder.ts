// Manifests and their index, as docs/spec/folders.md has them.

import { type Blob, type Chunks, Lists, maxChunkBytes, readBlob, readSpace, takeLeaf } from "./blob.ts";
import { type Bytes, Reader, equal, must, sha256, text } from "./codec.ts";
import { type Entry, type Folder, type Path, baseOf, isName, parentOf, readKindAndPermissions, toPath } from "./entry.ts";
import { readFirstFormat } from "./first-format.ts";

const maxPageBytes = 131_072;

/** ownKeys is how the keys of a folder's own entries begin. */
const ownKeys = (dir: Path) => (dir === "" ? "\0" : dir.replaceAll("/", "\0") + "\0\0");
const keyOf = (path: Path) => ownKeys(parentOf(path)) + baseOf(path);

interface Page {
  level: number;
  keys: string[];
  entries: Entry[];
  children: Blob[];
}

function readPath(r: Reader): Path {
  const path = toPath(r.string(4096));
  must(path.split("/").every(isName), "a path has a name that is not allowed");
  return path;
}

function readEntry(r: Reader): Entry {
  const entry: Entry = { path: readPath(r), ...readKindAndPermissions(r), modified: BigInt.asIntN(64, r.u64()) * 1_000_000_000n, size: 0n };
  const nanoseconds = r.u32();
  must(nanoseconds < 1e9, "a time has too many nanoseconds");
  entry.modified += BigInt(nanoseconds);
  if (entry.kind === "link") entry.target = toPath(r.string(4096));
  if (entry.kind !== "file") return entry;
  entry.sha256 = r.hash();
  if (r.bool()) {
    entry.size = r.u63();
    must(entry.size <= maxChunkBytes, "a packed file is too large");
    must(entry.size > 0n || equal(entry.sha256, sha256(new Uint8Array())), "an empty file has another's hash");
  } else {
    entry.content = readBlob(r);
    entry.size = entry.content.size;
  }
  return entry;
}

/** placeInPacks notes where each packed file lies, and checks that they fill the packs exactly. */
function placeInPacks(entries: Entry[], packs: Blob[]) {
  must(packs.every((pack) => pack.depth === 0), "a pack is a list");
  let used = 0;
  let offset = 0;
  for (const file of entries.filter((e) => e.size > 0n && !e.content)) {
    const pack = packs.at(used);
    must(pack && offset + Number(file.size) <= pack.size, "a packed file runs past its pack");
    file.packed = { pack, offset };
    offset += Number(file.size);
    if (offset === Number(pack.size)) [used, offset] = [used + 1, 0];
  }
  must(used === packs.length, "a pack has bytes left over");
}

/** readPage checks rules 1 to 5. */
function readPage(r: Reader): Page {
  const page: Page = { level: r.u8(), keys: [], entries: [], children: [] };
  must(page.level <= 7, "the index is too deep");
  if (page.level === 0) {
    const packs = r.list(4096, readBlob);
    page.entries = r.list(4096, readEntry);
    page.keys = page.entries.map((e) => keyOf(e.path));
    placeInPacks(page.entries, packs);
  } else {
    const children = r.list(4096, () => ({ first: readPath(r), page: readBlob(r) }));
    page.keys = children.map((c) => keyOf(c.first));
    page.children = children.map((c) => c.page);
    must(children.length > 0, "a page has no children");
    must(page.children.every((c) => c.depth === 0 && c.size <= maxPageBytes), "a page is too large");
  }
  must(page.keys.every((key, i) => i === 0 || page.keys[i - 1] < key), "the index is out of order");
  return page;
}

/** afterAllKeys is above every key, since no byte is as high. */
const afterAllKeys = "\u0100";

/** scan yields the entries whose keys are from `from` up to `to`. It takes only the pages that may have some, and checks rules 6 to 8. */
async function* scan(chunks: Chunks, page: Page, from: string, to: string, bound = afterAllKeys): AsyncGenerator<Entry> {
  for (const [i, key] of page.keys.entries()) {
    if (key >= to) return;
    const next = page.keys[i + 1] ?? bound;
    if (page.level === 0) {
      if (key >= from) yield page.entries[i];
    } else if (next > from) {
      const child = Reader.whole(await takeLeaf(chunks, page.children[i]), readPage);
      must(child.level === page.level - 1 && child.keys[0] === key && child.keys.at(-1)! < next, "a page does not fit its place in the index");
      yield* scan(chunks, child, from, to, next);
    }
  }
}

function readPresentFormat(r: Reader, version: number): Folder {
  const label = { date: r.u63(), title: text(r.string(256), "the title"), note: text(r.string(4096), "the note") };
  const [files, bytes, others] = [r.u63(), r.u63(), r.u63()];
  readSpace(r);
  const root = readPage(r);
  if (version === 4) {
    must(r.u16() <= 0o777, "the top has more than permissions in its mode");
    r.u64();
    must(r.u32() < 1e9, "a time has too many nanoseconds");
  }
  must(r.at <= maxPageBytes, "the manifest is too long");
  return {
    label, files, bytes,

    async *walk(chunks) {
      const dirs = new Set([""]);
      const left = { files, bytes, others };
      for await (const entry of scan(chunks, root, "", afterAllKeys)) {
        must(dirs.has(parentOf(entry.path)), "an entry is in no folder");
        if (entry.kind === "dir") dirs.add(entry.path);
        left[entry.kind === "file" ? "files" : "others"]--;
        left.bytes -= entry.size;
        must(Object.values(left).every((n) => n >= 0n), "the folder has more than its manifest counts");
        if (entry.content) await new Lists(chunks).visitAll(entry.content);
        yield entry;
      }
      must(Object.values(left).every((n) => n === 0n), "the folder has less than its manifest counts");
    },

    list: (chunks, dir) => scan(chunks, root, ownKeys(dir), ownKeys(dir) + afterAllKeys),

    listDeeper(chunks, dir) {
      const inside = ownKeys(dir).slice(0, -1);
      return scan(chunks, root, inside + "\x01", inside + afterAllKeys);
    },

    async lookUp(chunks, path) {
      for await (const entry of scan(chunks, root, keyOf(path), keyOf(path) + "\0")) if (entry.path === path) return entry;
    },
  };
}

/** isManifest reports whether a block's bytes claim to be a folder. */
export const isManifest = (bytes: Bytes) => /^LPA[\x01\x03\x04]/.test(toPath(bytes.subarray(0, 4)));

/** parseManifest reads a manifest of either format. The caller has checked the bytes against their proof. */
export function parseManifest(manifest: Bytes): Folder {
  must(isManifest(manifest), "this is not a folder's manifest");
  return Reader.whole(manifest, (r) => {
    const version = r.magic("LPA", "a manifest");
    return version === 1 ? readFirstFormat(r) : readPresentFormat(r, version);
  });
}
