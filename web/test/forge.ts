// A forger who holds every key. It writes genesis files, proofs and receipts field by field, now and then gets a field
// wrong, and hashes and signs whatever it wrote. So its mistakes reach the rules that lie behind the signatures.

import { createPrivateKey, createPublicKey, sign } from "node:crypto";
import { type Bytes, blake3, concat, digest, hex, leb128, sha256, utf8 } from "../verify/codec.ts";

const keyPairs = Array.from({ length: 40 }, (_, i) => {
  const secret = createPrivateKey({ key: Buffer.from("302e020100300506032b657004220420" + hex(sha256(leb128(i))), "hex"), format: "der", type: "pkcs8" });
  return { key: new Uint8Array(createPublicKey(secret).export({ format: "der", type: "spki" }).subarray(-32)), sign: (m: Bytes) => new Uint8Array(sign(null, m, secret)) };
});
type Signer = (typeof keyPairs)[0];

const edges = [0, 1, 2, 3, 5, 6, 7, 8, 16, 17, 24, 25, 64, 65, 127, 128, 255, 256, 511, 512, 999_999_999, 1e9].map(BigInt);
for (const bits of [16n, 17n, 20n, 32n, 53n, 63n, 64n]) edges.push(2n ** bits - 1n, 2n ** bits, 2n ** bits + 1n);
const oddStrings = [
  ...["", ".", "..", "a/", "/a", "a//b", "a/../b", "a\0b", "a\x1f", "a\x7f", "a\x80", "a\x9f", "a\xa0", "\ufeffa", "\ufffd", "\u2028", "😀", "a b"].map(utf8),
  ...[[0xff], [0xc0, 0x80], [0xed, 0xa0, 0x80], [0xf4, 0x90, 0x80, 0x80], [0xe2, 0x82]].map((b) => Uint8Array.from(b)),
  ...[256, 257, 512, 513, 1024, 1025, 4096, 4097].map((n) => utf8("z".repeat(n))),
];
const oddJSON = ["null", "true", '""', '"7"', "[]", "{}", "-1", "1.0", "1e0"];
const oddDurations = ["0", "0s", "-1s", "1", "1d", "1 s", "s", ".s", "1e3s", "2562048h", ""];

interface Council { signers: Signer[]; from: number; history: Bytes }
interface Tree { encoded: Bytes; size: number; depth: number; list?: Bytes; parts: Tree[] }

export class Forger {
  /** The chance that each field is got wrong. */
  private rate = 0;
  private network: Bytes = new Uint8Array();
  private councils: Council[] = [];
  private n = 0;
  private t = 0;
  readonly now = 1_800_000_000_000;

  constructor(private state: number) {}

  /** below returns a random number under n, by the generator known as Mulberry32. */
  below(n: number): number {
    let t = (this.state = (this.state + 0x6d2b79f5) | 0);
    t = Math.imul(t ^ (t >>> 15), t | 1);
    t ^= t + Math.imul(t ^ (t >>> 7), t | 61);
    return Math.floor((((t ^ (t >>> 14)) >>> 0) / 2 ** 32) * n);
  }
  pick = <T>(items: T[]) => items[this.below(items.length)];
  private random = (n: number) => Uint8Array.from({ length: n }, () => this.below(256));
  private some = <T>(most: number, make: () => T) => Array.from({ length: this.below(most + 1) }, make);
  private slips = () => this.below(1e6) < this.rate * 1e6;

  /** damage changes, drops or adds a byte, or cuts the end off. */
  damage(bytes: Bytes): Bytes {
    const at = this.below(bytes.length);
    const [head, tail] = [bytes.subarray(0, at), bytes.subarray(at + 1)];
    const flipped = [head, Uint8Array.of(bytes[at] ^ (1 << this.below(8))), tail];
    return concat(...this.pick([flipped, flipped, flipped, [head, this.random(1), tail], [head, tail], [head, this.random(2), tail], [head], [bytes, this.random(1)]]));
  }

  private number(n: number | bigint): bigint {
    return this.slips() ? this.pick([this.pick(edges), this.pick(edges), BigInt(n) + 1n, n > 0 ? BigInt(n) - 1n : 1n]) : BigInt(n);
  }
  private uint(n: number | bigint): Bytes {
    const encoded = leb128(this.number(n));
    return this.slips() && this.below(4) === 0 ? concat(encoded.map((b) => b | 128), Uint8Array.of(0)) : encoded;
  }
  private bool = (b: boolean) => Uint8Array.of(this.slips() ? this.below(3) : +b);
  private fixed = (b: Bytes) => (this.slips() ? this.pick([this.random(b.length), new Uint8Array(b.length)]) : b);
  private string = (s: string) => frame(this.slips() ? this.pick(oddStrings) : utf8(s));
  private items<T>(items: T[]): T[] {
    if (!this.slips() || items.length === 0) return items;
    return this.pick([[], items.slice(1), items.slice(0, -1), items.toReversed(), [...items, items.at(-1)!]]);
  }
  private list = (items: Bytes[]) => ((kept) => concat(leb128(kept.length), ...kept))(this.items(items));

  private votes(signers: Signer[], k: number, message: Bytes) {
    const seats = [...signers.keys()];
    for (const count = Math.min(Number(this.number(k)), 17); seats.length > count; ) seats.splice(this.below(seats.length), 1);
    return { signers: seats.reduce((bits, i) => bits | (1 << i), 0), signatures: seats.map((i) => signers[i].sign(this.fixed(message))) };
  }
  private quorum(signers: Signer[], k: number, message: Bytes): Bytes {
    const q = this.votes(signers, k, message);
    return concat(this.uint(q.signers), this.list(q.signatures));
  }

  private json = (written: string) => (this.slips() ? this.pick(oddJSON) : written);
  private hexJSON = (b: Bytes) => this.json(`"${this.slips() ? this.pick([hex(b).toUpperCase(), hex(b).slice(2), "0x" + hex(b).slice(2)]) : hex(b)}"`);
  private object = (fields: Record<string, string>) => `{${Object.entries(fields).filter(() => !this.slips()).map(([k, v]) => `"${k}": ${v}`)}}`;
  private duration(ns: bigint): string {
    if (this.slips()) return `"${this.pick(oddDurations)}"`;
    const decimal = (digits: number) => `${ns / 10n ** BigInt(digits)}.${String(ns % 10n ** BigInt(digits)).padStart(digits, "0")}`;
    return `"${this.pick([`${ns}ns`, `${ns}.9ns`, `${decimal(3)}µs`, `${decimal(3)}us`, `${decimal(6)}ms`, `${decimal(9)}s`, `0h${ns / 60_000_000_000n}m${ns % 60_000_000_000n}ns`])}"`;
  }

  /** genesis founds the network in which later proofs are made. */
  genesis(rate: number): string {
    this.rate = rate;
    this.n = this.pick([1, 1, 2, 3, 4]);
    this.t = Math.floor(this.n / 2) + 1;
    const council = () => ((first) => this.items(keyPairs.slice(first, first + (this.slips() ? 16 + this.below(2) : this.pick([1, 2, 4])))))(this.below(4));
    const roster = (signers: Signer[]) => concat(leb128(signers.length), ...signers.map((s) => s.key));
    const stewards = (signers: Signer[]) => this.json(`[${signers.map((s) => this.object({ id: this.hexJSON(s.key), addrs: "null" }))}]`);
    const numbers = Object.entries({ version: 1, created_unix_ms: 5, cohort_size: this.n, threshold: this.t, founding_peers: this.n, seats_per_peer: 1, rules: this.below(2) })
      .map(([field, n]) => [field, this.slips() && this.below(4) === 0 ? -1n : this.number(n)] as const);
    const [version, ...rest] = numbers.map(([, n]) => leb128(BigInt.asUintN(64, n)));
    const timing = Object.entries({ heartbeat: 2, lease: 4, silence: 4, outage: 1, rekey: 1, handover: 6, write_off: 1, charter: 4, tenure: 1, stamp: 1, reconcile: 1, audit: 1, release: 6 })
      .map(([field, n]) => [field, this.slips() ? this.pick([5_000_000_000n, 5_000_000_001n, 2n ** 62n, 2n ** 63n - 1n]) : this.number(n * 1e9)] as const);
    const name = this.slips() ? this.pick(["", 'é "1" \\', "z".repeat(512), "z".repeat(513)]) : "forged";
    const inviters = Array.from({ length: this.slips() ? this.pick([0, 64, 65]) : 1 }, () => keyPairs[0]);
    this.councils = [{ signers: council(), from: 0, history: new Uint8Array() }];
    const rules = rest.pop()!;
    this.network = digest("genesis", version, frame(utf8(name)), ...rest, ...timing.map(([, ns]) => leb128(ns)), roster(inviters), roster(this.councils[0].signers), ...(rules[0] ? [rules] : []));

    const successions = this.some(2, () => {
      const before = this.councils.at(-1)!;
      const next = { signers: council(), from: before.from + 100, history: this.random(32) };
      const from = this.number(next.from);
      this.councils.push(next);
      return () => {
        const q = this.votes(before.signers, quorumOf(before), digest("succession", this.network, leb128(from), leb128(0), leb128(0), new Uint8Array(32), next.history, roster(next.signers)));
        const signed_by = this.object({ signers: this.json(`${this.number(q.signers)}`), signatures: `[${this.items(q.signatures).map(this.hexJSON)}]` });
        return this.object({ from_epoch: this.json(`${from}`), history: this.hexJSON(next.history), stewards: stewards(next.signers), signed_by });
      };
    });
    this.genesisFile = () => {
      this.rate = rate;
      return this.object({
        ...Object.fromEntries(numbers.map(([field, n]) => [field, this.json(`${n}`)])),
        network: this.hexJSON(this.network), name: this.json(JSON.stringify(name)), unknown: this.pick(oddJSON),
        timing: this.json(this.object(Object.fromEntries(timing.map(([field, ns]) => [field, this.json(this.duration(ns))])))),
        inviters: this.json(`[${inviters.map((s) => this.hexJSON(s.key))}]`), stewards: stewards(this.councils[0].signers),
        successions: this.json(`[${this.items(successions).map((write) => write())}]`),
      });
    };
    return this.genesisFile();
  }

  /** genesisFile writes the genesis again, since making a bridge changes the history in a succession. */
  genesisFile = () => "";

  /** path ends with the sibling `last` on its left, if there is one. */
  private path(leaf: Bytes, last?: Bytes) {
    const siblings: Bytes[] = this.slips() ? Array.from({ length: 40 + this.below(2) }, () => this.random(32)) : this.some(2, () => this.random(32));
    let left = BigInt(this.below(2 ** siblings.length));
    if (last) left |= 1n << BigInt(siblings.push(last) - 1);
    const climb = (some: Bytes[]) => some.reduce((h, s, i) => sha256(concat(Uint8Array.of(1), ...((left >> BigInt(i)) & 1n ? [s, h] : [h, s]))), leaf);
    return { root: climb(siblings), below: climb(siblings.slice(0, -1)), encoded: concat(this.list(siblings), this.uint(left)) };
  }

  /** stamp puts a batch in an epoch. With a horizon, the batch is the left child of the epoch's root, and that the right. */
  private stamp(commit: Bytes, horizon?: Bytes): Bytes[] {
    const [path, c] = [this.path(digest("commit", commit)), this.below(this.councils.length)];
    const batch = digest("stamps", path.root);
    if (!horizon) return [path.encoded, this.anchor(this.path(batch), c, this.councils[c].from + 50)];
    const beside = this.path(digest("horizon", horizon), batch);
    const up = { root: beside.root, encoded: concat(this.list([beside.below]), this.uint(0)) };
    return [path.encoded, this.anchor(up, c, this.councils[c].from + 50), horizon, beside.encoded];
  }

  private anchor(path: { root: Bytes; encoded: Bytes }, c: number, number: number): Bytes {
    const epoch = concat(this.fixed(this.network), this.uint(number), this.uint(c), this.uint(this.now + this.below(5) - 3), this.fixed(path.root), this.random(32));
    const bridge = this.path(digest("epoch", epoch));
    if (this.councils[c + 1] && this.below(2)) this.councils[c + 1].history = bridge.root;
    return concat(path.encoded, epoch, this.quorum(this.councils[c].signers, quorumOf(this.councils[c]), digest("epoch", epoch)), bridge.encoded);
  }

  proof(rate: number, content: Bytes): Bytes {
    this.rate = rate;
    const [owner, writer] = [keyPairs[10], this.pick([keyPairs[10], keyPairs[11]])];
    const members = this.items(keyPairs.slice(20, 20 + this.n));
    const name = this.string("atlas");
    const block = digest("block", owner.key, name.subarray(name[0] > 127 ? 2 : 1));
    const bits = BigInt(this.slips() ? this.pick([25, 32, 64]) : this.pick([0, 1, 8, 9, 24]));
    const c = this.below(this.councils.length);
    const term = this.councils[c].from + (this.slips() ? this.pick([c ? -1 : 0, 0, 99, 100]) : 5);
    const prefix = (length: bigint) => concat(this.uint(length), this.uint(BigInt("0x" + hex(block)) >> (256n - length)));
    const closes = this.below(2);
    const charter = concat(
      this.fixed(this.network), prefix(bits), this.uint(term), this.uint((BigInt(closes) << 63n) + BigInt(this.now + this.below(5) - 2)),
      leb128(members.length), ...members.map((m) => concat(this.fixed(m.key), this.fixed(m.key), this.random(8))), this.random(32), this.uint(1), this.uint(0), this.uint(0),
    );
    const revision = (term: number, seq: number) => concat(this.uint(term), this.uint(seq));
    const grant = writer === owner ? [] : [writer.key, owner.sign(digest("grant", this.fixed(this.network), writer.key))];
    const bid = concat(this.fixed(this.network), owner.key, name, revision(term, 2), this.fixed(digest("charter", charter)), this.bool(writer !== owner), ...grant);
    const deleted = content.length === 0 || this.slips();
    const keepFrom = writer === owner || this.slips() ? revision(term, 2) : revision(0, 0);
    const change = concat(this.random(16), this.uint(content.length), this.fixed(blake3(content)), this.bool(deleted), this.bool(true), revision(term, 1), keepFrom);
    const hash = digest("proposal", bid, change);
    const commit = concat(bid, change, (this.slips() ? owner : writer).sign(hash), this.quorum(members, this.t, digest("vote", hash)));
    const anchor = this.anchor(this.path(digest("charter", charter)), c, term);
    const horizon = !closes === this.slips() ? concat(prefix(BigInt(this.pick([0, 3, 24, 64]))), this.uint(Math.max(term + this.below(3) - 1, 0))) : undefined;
    const stamp = this.below(3) ? this.stamp(commit, horizon) : [];
    return concat(utf8("LPP\x01"), commit, charter, anchor, this.bool(stamp.length > 0), ...stamp);
  }

  private first = false;
  private chunk = (bytes: Bytes) => (this.slips() ? this.damage(bytes) : bytes);
  private blob = (size: number, depth: number, chunk: Bytes) =>
    concat(this.first ? new Uint8Array() : this.fixed(utf8("a space!")), this.uint(size), this.uint(depth), blake3(chunk));

  private branch(depth: number, parts: Tree[]): Tree {
    const [list, size] = [this.chunk(this.list(parts.map((p) => p.encoded))), parts.reduce((sum, p) => sum + p.size, 0)];
    return { encoded: this.blob(size, depth, list), size, depth, list, parts };
  }

  /** content makes a file's blob, whose lists often repeat. */
  private content(depth: number, made: Tree[]): Tree {
    const again = made.filter((t) => t.depth === depth);
    if (again.length && this.below(2)) return this.pick(again);
    const size = this.pick([1, 1000, 1 << 20]);
    const part = () => this.content(this.below(3) ? depth - 1 : this.below(depth), made);
    made.push(depth ? this.branch(depth, [part(), ...this.some(2, part)]) : { encoded: this.blob(size, 0, this.random(4)), size, depth, parts: [] });
    return made.at(-1)!;
  }

  /** lists follows the specification's procedure of that name to the letter. */
  private lists(blob: Tree, remembered: string[] = []): Bytes[] {
    if (!blob.list) return [];
    const taken = remembered[blob.depth] === hex(blob.encoded) ? [] : [blob.list];
    remembered[blob.depth] = hex(blob.encoded);
    return [...taken, ...blob.parts.flatMap((part) => this.lists(part, remembered))];
  }

  private names = () => ["a", "a b", "a!", "b", "é"].filter(() => this.below(2));

  private presentFormat(): Bytes[] {
    const counts = { files: 0, bytes: 0, others: 0 };
    const made: Tree[] = [];
    const entries: { key: string; path: string; encoded: Bytes; packed: number; chunks: Bytes[] }[] = [];
    const fill = (dir: string[]) => {
      for (const name of this.names()) {
        const [path, kind] = [[...dir, name].join("/"), this.pick([0, 0, 0, dir.length < 2 ? 1 : 0, 2])];
        const content = kind === 0 && this.below(2) ? this.content(this.pick([0, 1, 2, 3, 5]), made) : undefined;
        const packed = kind === 0 && !content ? this.pick([0, 1, 700]) : 0;
        const rest = [() => [this.fixed(sha256(new Uint8Array(packed))), this.bool(!content), content?.encoded ?? this.uint(packed)], () => [], () => [this.string("../x")]][kind]();
        const encoded = concat(this.string(path), this.uint(kind), this.uint(0o644), this.uint(1e9), this.uint(5), ...rest);
        counts[kind ? "others" : "files"]++;
        counts.bytes += content?.size ?? packed;
        entries.push({ key: dir.map((d) => d + "\0").join("") + "\0" + name, path, encoded, packed, chunks: content ? this.lists(content) : [] });
        if (kind === 1 || (dir.length < 2 && this.slips())) fill([...dir, name]);
      }
    };
    fill([]);
    entries.sort((a, b) => (a.key < b.key ? -1 : 1));
    const page = (level: number, given: typeof entries): Bytes[] => {
      const own = this.items(given);
      if (level === 0) {
        const sizes = own.map((e) => e.packed).filter(Boolean).reduce<number[]>((packs, n) => (packs.length && this.below(2) ? [...packs.slice(0, -1), packs.at(-1)! + n] : [...packs, n]), []);
        const packs = this.list(sizes.map((n) => this.blob(n, 0, this.random(4))));
        return [this.chunk(concat(this.uint(0), packs, leb128(own.length), ...own.map((e) => e.encoded))), ...own.flatMap((e) => e.chunks)];
      }
      const cut = this.below(own.length);
      const children = [own.slice(0, cut + +this.slips()), own.slice(cut)].filter((part) => part.length).map((part) => ({ first: part[0].path, chunks: page(level - 1, part) }));
      const encoded = children.map(({ first, chunks: [own] }) => concat(this.string(first), this.blob(own.length, 0, own)));
      return [this.chunk(concat(this.uint(level), this.list(encoded))), ...children.flatMap((c) => c.chunks)];
    };
    const [root, ...chunks] = page(this.slips() ? 7 + this.below(2) : entries.length ? this.below(3) : 0, entries);
    return [concat(utf8("LPA\x03"), this.uint(5), this.string("title"), this.string(""), ...Object.values(counts).map((n) => this.uint(n)), this.fixed(utf8("a space!")), root), ...chunks];
  }

  private firstFormat(): Bytes[] {
    const counts = { files: 0, bytes: 0 };
    const made: Tree[] = [];
    const listing = (nesting: number): { encoded: Bytes; chunks: Bytes[] } => {
      const entries = this.items(this.names()).map((name) => {
        const kind = this.pick([0, 0, nesting < 2 ? 1 : 0, 2]);
        const file = kind === 0 && this.below(4) ? this.content(this.below(4), made) : undefined;
        const below = kind === 1 ? listing(nesting + 1) : { encoded: file?.encoded ?? this.blob(0, this.below(6), this.random(1)), chunks: file ? this.lists(file) : [] };
        counts.files += +(kind === 0);
        counts.bytes += file?.size ?? 0;
        return { bytes: frame(this.chunk(concat(this.string(name), this.uint(kind), this.uint(0o644), this.uint(1e12), kind === 2 ? this.string("x") : below.encoded))), chunks: below.chunks };
      });
      const all = concat(...entries.map((e) => e.bytes));
      if (all.length === 0) return { encoded: this.blob(0, 0, all), chunks: [] };
      const pieces: Bytes[] = [];
      for (let at = 0; at < all.length; at += pieces.at(-1)!.length) pieces.push(all.subarray(at, at + 1 + this.below(120)));
      const leaves = pieces.map((p) => ({ encoded: this.blob(p.length, 0, p), size: p.length, depth: 0, parts: [] }));
      const top: Tree = leaves.length > 1 ? this.branch(1, leaves) : leaves[0];
      const chunks = top.list ? [top.list] : [];
      let ahead = 0;
      for (const e of entries) {
        for (ahead -= e.bytes.length; ahead < 0; ahead += chunks.at(-1)!.length) chunks.push(pieces.shift()!);
        chunks.push(...e.chunks);
      }
      return { encoded: top.encoded, chunks };
    };
    const top = listing(0);
    return [concat(utf8("LPA\x01"), this.uint(counts.files), this.uint(counts.bytes), top.encoded), ...top.chunks];
  }

  /** folder returns a manifest, and then its chunks in the order of a receipt. */
  folder(rate: number, first: boolean): Bytes[] {
    [this.rate, this.first] = [rate, first];
    return first ? this.firstFormat() : this.presentFormat();
  }

  receipt = (proofRate: number, [manifest, ...chunks]: Bytes[]) => concat(utf8("LPR\x01"), ...[this.proof(proofRate, manifest), manifest, ...chunks].map(frame));
}

const frame = (bytes: Bytes) => concat(leb128(bytes.length), bytes);
const quorumOf = (c: Council) => Math.floor((2 * c.signers.length) / 3) + 1;
