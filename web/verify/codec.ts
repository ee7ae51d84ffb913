// The primitives and the encoding of docs/spec/proofs.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export { blake3 } from "@noble/hashes/blake3.js";
export { bytesToHex as hex, hexToBytes as unhex } from "@noble/hashes/utils.js";
export { concatBytes as concat, sha256, utf8ToBytes as utf8 };

export type Bytes = Uint8Array;

/** Invalid says that some input breaks a rule of the specification, and which. */
export class Invalid extends Error {}

export function must(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Invalid(otherwise);
}

export const equal = (a: Bytes, b: Bytes) => a.length === b.length && a.every((x, i) => x === b[i]);

export const digest = (label: string, ...parts: Bytes[]): Bytes =>
  sha256(concatBytes(utf8ToBytes(`lanternpost/${label}\0`), ...parts));

export const signed = (key: Bytes, message: Bytes, signature: Bytes) =>
  ed25519.verify(signature, message, key, { zip215: true });

const strictUTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export function text(bytes: Bytes, what: string): string {
  try {
    return strictUTF8.decode(bytes);
  } catch {
    throw new Invalid(`${what} is not UTF-8`);
  }
}

/** leb128 encodes an unsigned integer. */
export function leb128(value: bigint | number): Bytes {
  const out = [];
  let n = BigInt(value);
  for (; n > 127n; n >>= 7n) out.push(Number(n & 127n) | 128);
  return Uint8Array.of(...out, Number(n));
}

/** A Reader decodes values in order, and throws Invalid at anything malformed. */
export class Reader {
  at = 0;
  constructor(private input: Bytes) {}

  /** whole decodes one value, which must be all of the input. */
  static whole<T>(input: Bytes, read: (r: Reader) => T): T {
    const r = new Reader(input);
    const value = read(r);
    r.end();
    return value;
  }

  end() {
    must(this.at === this.input.length, "there are bytes left over");
  }

  bytes(n: number): Bytes {
    must(n <= this.input.length - this.at, "the input ends too soon");
    return this.input.subarray(this.at, (this.at += n));
  }

  /** since returns the bytes that were read from the offset `start` on. */
  since = (start: number) => this.input.subarray(start, this.at);

  private uint(bits: bigint): bigint {
    let n = 0n;
    for (let shift = 0n; ; shift += 7n) {
      must(shift < bits, "an integer is too long");
      const byte = this.bytes(1)[0];
      n |= BigInt(byte & 127) << shift;
      if (byte > 127) continue;
      must(byte > 0 || shift === 0n, "an integer is padded");
      must(n >> bits === 0n, "an integer is too large");
      return n;
    }
  }

  u8 = () => Number(this.uint(8n));
  u16 = () => Number(this.uint(16n));
  u32 = () => Number(this.uint(32n));
  u63 = () => this.uint(63n);
  u64 = () => this.uint(64n);
  hash = () => this.bytes(32);
  key = () => this.bytes(32);
  signature = () => this.bytes(64);

  bool(): boolean {
    const byte = this.bytes(1)[0];
    must(byte <= 1, "a flag is neither 0 nor 1");
    return byte === 1;
  }

  count(limit: number): number {
    const n = this.u64();
    must(n <= limit, "a length is over its limit");
    return Number(n);
  }

  string = (limit: number) => this.bytes(this.count(limit));

  list<T>(limit: number, read: (r: Reader) => T): T[] {
    return Array.from({ length: this.count(limit) }, () => read(this));
  }

  optional<T>(read: (r: Reader) => T): T | undefined {
    return this.bool() ? read(this) : undefined;
  }

  /** magic reads the letters that open a file, and returns the version that follows them. */
  magic(letters: string, what: string): number {
    must(equal(this.bytes(letters.length), utf8ToBytes(letters)), `this is not ${what}`);
    return this.bytes(1)[0];
  }
}

export interface Quorum {
  signers: number;
  signatures: Bytes[];
}

export const signersOf = (q: Quorum, keys: Bytes[]) => keys.filter((_, i) => (q.signers >> i) & 1);

/** holds reports whether exactly k of the keys, and nobody else, signed the message. */
export function holds(q: Quorum, keys: Bytes[], k: number, message: Bytes): boolean {
  const signers = signersOf(q, keys);
  return (
    q.signers >> keys.length === 0 &&
    signers.length === k &&
    q.signatures.length === k &&
    signers.every((key, i) => signed(key, message, q.signatures[i]))
  );
}
