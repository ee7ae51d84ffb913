// Receipts, as docs/spec/folders.md has them.

import { type Chunks, checked, maxChunkBytes } from "./blob.ts";
import { type Bytes, Reader, hex, must, utf8 } from "./codec.ts";
import type { Entry, Folder } from "./entry.ts";
import { parseManifest } from "./folder.ts";
import type { Genesis } from "./genesis.ts";
import { type Proven, isContent, maxProofBytes, verifyProof } from "./proof.ts";

export interface Receipt {
  proven: Proven;
  folder: Folder;
  entries: Entry[];
  /** The receipt's pages and lists, with which `matches` can check a copy of any of its files. */
  chunks: Chunks;
}

/** verifyReceipt checks all of a receipt, with no network. It throws Invalid if the receipt proves nothing. */
export async function verifyReceipt(g: Genesis, file: Bytes, now: bigint): Promise<Receipt> {
  const r = new Reader(file);
  must(r.magic("LPR", "a receipt") === 1, "the receipt is of an unknown version");
  const proven = verifyProof(g, r.string(maxProofBytes), now);
  const manifest = r.string(maxChunkBytes);
  must(isContent(proven, manifest), "the manifest is not the one that the proof is for");
  const folder = parseManifest(manifest);

  const taken = new Map<string, Bytes>();
  const next = checked((blob) => {
    const chunk = r.string(maxChunkBytes);
    taken.set(hex(blob.hash), chunk);
    return chunk;
  });
  const entries = [];
  for await (const entry of folder.walk(next)) entries.push(entry);
  r.end();
  return { proven, folder, entries, chunks: async (blob) => taken.get(hex(blob.hash))! };
}

/** makeReceipt returns the parts of a receipt for a manifest and its proof. It takes the pages and lists from chunks that check them. */
export async function makeReceipt(proof: Bytes, manifest: Bytes, chunks: Chunks): Promise<Bytes[]> {
  const parts: Bytes[] = [utf8("LPR\x01")];
  const add = (string: Bytes) => {
    const length = [];
    for (let left = string.length; left > 0 || !length.length; left >>= 7) length.push((left & 127) | (left > 127 ? 128 : 0));
    parts.push(Uint8Array.from(length), string);
    return string;
  };
  add(proof);
  add(manifest);
  for await (const _ of parseManifest(manifest).walk(async (blob) => add(await chunks(blob))));
  return parts;
}
