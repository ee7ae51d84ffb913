// What both formats of docs/spec/folders.md say about a folder, and how a file's bytes are checked.

import { type Blob, type Chunks, Lists, readRange, takeLeaf } from "./blob.ts";
import { type Bytes, type Reader, blake3, equal, must, sha256 } from "./codec.ts";

/** A Path has one character, from U+0000 to U+00FF, for each of its bytes. So it need not be UTF-8, and compares as its bytes do. */
export type Path = string;

export const toPath = (bytes: Bytes): Path => String.fromCharCode(...bytes);
export const pathBytes = (path: Path): Bytes => Uint8Array.from(path, (c) => c.charCodeAt(0));
export const parentOf = (path: Path): Path => path.slice(0, Math.max(path.lastIndexOf("/"), 0));
export const baseOf = (path: Path): Path => path.slice(path.lastIndexOf("/") + 1);
export const isName = (name: Path) => name !== "" && name !== "." && name !== ".." && !/[\0/]/.test(name);

export interface Entry {
  path: Path;
  kind: "file" | "dir" | "link";
  permissions: number;
  /** The time of the last change, in nanoseconds since 1970. */
  modified: bigint;
  /** It is 0 for all but files. */
  size: bigint;
  /** A file's SHA-256, which the first format does not have. */
  sha256?: Bytes;
  /** A file that is not packed has content, and so does a folder of the first format. */
  content?: Blob;
  /** Where a packed file lies, unless it is empty. */
  packed?: { pack: Blob; offset: number };
  target?: Path;
}

export function readKindAndPermissions(r: Reader): Pick<Entry, "kind" | "permissions"> {
  const kind = (["file", "dir", "link"] as const)[r.u8()];
  const permissions = r.u16();
  must(kind && permissions <= 0o777, "an entry has an unknown kind or permissions");
  return { kind, permissions };
}

/** A Folder is a manifest. Its methods take the chunks that they need, and throw Invalid at the first broken rule. */
export interface Folder {
  files: bigint;
  bytes: bigint;
  /** The writer's word, which the first format does not have. */
  label?: { date: bigint; title: string; note: string };
  /** walk yields every entry, and takes every page and list in the order of a receipt. */
  walk(chunks: Chunks): AsyncGenerator<Entry>;
  /** list yields the entries directly in a folder, in the order of their names. The top's path is empty. */
  list(chunks: Chunks, dir: Path): AsyncGenerator<Entry>;
  /** listDeeper yields all that is in the folders within a folder. It does not hold them to the manifest's counts, so its caller must bound them. */
  listDeeper(chunks: Chunks, dir: Path): AsyncGenerator<Entry>;
  lookUp(chunks: Chunks, path: Path): Promise<Entry | undefined>;
}

const wrongSum = "a file does not have the SHA-256 that was saved for it";

/** readFile yields a range of a file's bytes. If that is all of them, it checks their SHA-256 before it yields the last. */
export async function* readFile(chunks: Chunks, file: Entry, from = 0n, to = file.size): AsyncGenerator<Bytes> {
  if (file.packed) {
    const { pack, offset } = file.packed;
    const bytes = (await takeLeaf(chunks, pack)).subarray(offset, offset + Number(file.size));
    must(equal(sha256(bytes), file.sha256!), wrongSum);
    yield bytes.subarray(Number(from), Number(to));
  } else if (file.content) {
    const sum = file.sha256 && from === 0n && to === file.size ? sha256.create() : undefined;
    for await (const bytes of readRange(chunks, file.content, from, to)) {
      from += BigInt(bytes.length);
      sum?.update(bytes);
      must(!sum || from < to || equal(sum.digest(), file.sha256!), wrongSum);
      yield bytes;
    }
  }
}

/** A Copy is a file from anywhere, such as the reader's own disk. */
export interface Copy {
  size: number;
  read(from: number, to: number): Promise<Bytes>;
}

/** matches reports whether a copy has a file's bytes. It takes only lists, so a receipt has all that it needs. */
export async function matches(chunks: Chunks, file: Entry, copy: Copy): Promise<boolean> {
  if (BigInt(copy.size) !== file.size) return false;
  if (!file.content) return equal(sha256(await copy.read(0, copy.size)), file.sha256!);
  const sum = sha256.create();
  for await (const [leaf, offset] of new Lists(chunks).leaves(file.content)) {
    const bytes = await copy.read(Number(offset), Number(offset + leaf.size));
    if (!equal(blake3(bytes), leaf.hash)) return false;
    sum.update(bytes);
  }
  return !file.sha256 || equal(sum.digest(), file.sha256);
}
