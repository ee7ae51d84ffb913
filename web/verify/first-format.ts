// The first format of docs/spec/folders.md, in which each folder has a listing of its own.

import { type Blob, type Chunks, Lists, readBlob1, readRange } from "./blob.ts";
import { type Bytes, Reader, concat, must } from "./codec.ts";
import { type Entry, type Folder, type Path, isName, readKindAndPermissions, toPath } from "./entry.ts";

function readEntry(r: Reader, dir: Path): Entry {
  const name = toPath(r.string(1024));
  must(isName(name), "a name is not allowed");
  const entry: Entry = { path: dir ? `${dir}/${name}` : name, ...readKindAndPermissions(r), modified: BigInt.asIntN(64, r.u64()) * 1_000_000n, size: 0n };
  if (entry.kind === "link") entry.target = toPath(r.string(4096));
  else entry.content = readBlob1(r);
  if (entry.kind === "file") entry.size = entry.content!.size;
  return entry;
}

/** readListing yields a folder's entries. It takes no chunk before it needs it, which is the order of a receipt. */
async function* readListing(chunks: Chunks, listing: Blob, dir: Path): AsyncGenerator<Entry> {
  const pieces = readRange(chunks, listing);
  let buffered: Bytes = new Uint8Array();
  const need = async (n: number) => {
    while (buffered.length < n) {
      const piece = await pieces.next();
      if (piece.done) return;
      buffered = concat(buffered, piece.value);
    }
  };
  for (let previous = ""; ; ) {
    await need(5);
    if (buffered.length === 0) return;
    const header = new Reader(buffered);
    const end = header.count(5248) + header.at;
    await need(end);
    const entry = Reader.whole(new Reader(buffered).string(5248), (r) => readEntry(r, dir));
    must(entry.path > previous, "a listing is out of order");
    previous = entry.path;
    buffered = buffered.subarray(end);
    yield entry;
  }
}

export function readFirstFormat(r: Reader): Folder {
  const [files, bytes, top] = [r.u63(), r.u63(), readBlob1(r)];

  async function lookUp(chunks: Chunks, path: Path): Promise<Entry | undefined> {
    const slash = path.lastIndexOf("/");
    for await (const entry of list(chunks, path.slice(0, Math.max(slash, 0)))) {
      if (entry.path >= path) return entry.path === path ? entry : undefined;
    }
  }

  async function* list(chunks: Chunks, dir: Path): AsyncGenerator<Entry> {
    if (dir === "") return yield* readListing(chunks, top, dir);
    const entry = await lookUp(chunks, dir);
    if (entry?.kind === "dir") yield* readListing(chunks, entry.content!, dir);
  }

  async function* walk(chunks: Chunks, listing = top, dir = "", depth = 0, left = { files, bytes }): AsyncGenerator<Entry> {
    must(depth <= 512, "folders are nested too deeply");
    for await (const entry of readListing(chunks, listing, dir)) {
      if (entry.kind === "file") {
        must(--left.files >= 0n && (left.bytes -= entry.size) >= 0n, "the folder has more than its manifest counts");
        await new Lists(chunks).visitAll(entry.content!);
      }
      yield entry;
      if (entry.kind === "dir") yield* walk(chunks, entry.content!, entry.path, depth + 1, left);
    }
  }

  async function* within(chunks: Chunks, entries: AsyncIterable<Entry>, depth: number): AsyncGenerator<Entry> {
    must(depth <= 512, "folders are nested too deeply");
    for await (const entry of entries) {
      if (depth > 0) yield entry;
      if (entry.kind === "dir") yield* within(chunks, readListing(chunks, entry.content!, entry.path), depth + 1);
    }
  }

  return { files, bytes, walk, list, lookUp, listDeeper: (chunks, dir) => within(chunks, list(chunks, dir), 0) };
}
