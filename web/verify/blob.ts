// Chunks and blobs, as docs/spec/folders.md has them.

import { type Bytes, Reader, blake3, equal, hex, must } from "./codec.ts";

export const maxChunkBytes = 1_048_576;

export interface Blob {
  /** The first format has no spaces. */
  space?: Bytes;
  size: bigint;
  depth: number;
  hash: Bytes;
}

export const chunkID = (b: Blob) => (b.space ? `${hex(b.space)}/` : "") + hex(b.hash);
const identity = (b: Blob) => `${chunkID(b)} ${b.size} ${b.depth}`;

/** Chunks gives a blob's own chunk, having checked it against the blob's hash. */
export type Chunks = (blob: Blob) => Promise<Bytes>;

/** checked makes Chunks of a source that nobody trusts. */
export function checked(source: (blob: Blob) => Bytes | Promise<Bytes>): Chunks {
  return async (blob) => {
    const chunk = await source(blob);
    must(chunk.length <= maxChunkBytes && equal(blake3(chunk), blob.hash), "some bytes do not have the hash that was saved for them");
    return chunk;
  };
}

export function readSpace(r: Reader): Bytes {
  const space = r.bytes(8);
  must(space.some((byte) => byte !== 0), "a space is all zeros");
  return space;
}

export function readBlob1(r: Reader): Blob {
  const blob = { size: r.u63(), depth: r.u8(), hash: r.hash() };
  must(blob.depth <= 5, "a blob is too deep");
  must(blob.depth > 0 || blob.size <= maxChunkBytes, "a chunk is too large");
  return blob;
}

export function readBlob(r: Reader): Blob {
  const blob = { space: readSpace(r), ...readBlob1(r) };
  must(blob.size > 0n, "a blob is empty");
  return blob;
}

/** takeLeaf returns the bytes of a blob of depth 0. */
export async function takeLeaf(chunks: Chunks, blob: Blob): Promise<Bytes> {
  const chunk = await chunks(blob);
  must(BigInt(chunk.length) === blob.size, "a chunk has the wrong size");
  return chunk;
}

/** Lists takes the lists below one blob, and remembers the last for each depth, which is the order of a receipt. */
export class Lists {
  private remembered = new Map<number, { blob: string; parts: Blob[] }>();
  /** The blobs below which nothing would have to be taken. It spares visitAll up to 2^50 visits. */
  private visited = new Set<string>();

  constructor(private chunks: Chunks) {}

  private async parts(blob: Blob): Promise<Blob[]> {
    const known = this.remembered.get(blob.depth);
    if (known?.blob === identity(blob)) return known.parts;
    const parts = Reader.whole(await this.chunks(blob), (r) => r.list(1024, blob.space ? readBlob : readBlob1));
    must(parts.every((part) => part.size > 0n && part.depth < blob.depth), "a list has a part that is empty or too deep");
    must(parts.reduce((sum, part) => sum + part.size, 0n) === blob.size, "a list's parts do not add up");
    this.remembered.set(blob.depth, { blob: identity(blob), parts });
    this.visited.clear();
    return parts;
  }

  /** visitAll takes and checks every list below a blob, and none of its bytes. */
  async visitAll(blob: Blob): Promise<void> {
    if (blob.size === 0n || blob.depth === 0 || this.visited.has(identity(blob))) return;
    this.visited.add(identity(blob));
    for (const part of await this.parts(blob)) if (part.depth > 0) await this.visitAll(part);
  }

  /** leaves yields the blobs of depth 0 that overlap the range from `from` up to `to`, each with its offset. */
  async *leaves(blob: Blob, from = 0n, to = blob.size, offset = 0n): AsyncGenerator<[Blob, bigint]> {
    if (blob.size === 0n || from >= to) return;
    if (blob.depth === 0) return yield [blob, offset];
    for (const part of await this.parts(blob)) {
      if (offset < to && offset + part.size > from) yield* this.leaves(part, from, to, offset);
      offset += part.size;
    }
  }
}

/** readRange yields a range of a blob's bytes, and takes each chunk only when its bytes are asked for. */
export async function* readRange(chunks: Chunks, blob: Blob, from = 0n, to = blob.size): AsyncGenerator<Bytes> {
  for await (const [leaf, offset] of new Lists(chunks).leaves(blob, from, to)) {
    yield (await takeLeaf(chunks, leaf)).subarray(from > offset ? Number(from - offset) : 0, Number(to - offset));
  }
}
