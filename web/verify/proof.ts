// Proof files, as docs/spec/proofs.md has them.

import { type Bytes, type Quorum, Invalid, Reader, blake3, concat, digest, equal, holds, must, sha256, signed, signersOf, text } from "./codec.ts";
import { type Genesis, mostBadOf, quorumOf } from "./genesis.ts";

export const maxProofBytes = 14_336;
export const maxBlockBytes = 1_048_576;

export interface Revision {
  term: bigint;
  seq: bigint;
}

export const below = (a: Revision, b: Revision) => a.term < b.term || (a.term === b.term && a.seq < b.seq);
export const formatRevision = (r: Revision) => `${r.term}.${r.seq}`;

export function parseRevision(written: string): Revision | undefined {
  const match = /^(\d{1,20})\.(\d{1,20})$/.exec(written);
  return match ? { term: BigInt(match[1]), seq: BigInt(match[2]) } : undefined;
}

/** UnknownCouncil says that a proof may be good, and the genesis file too old to tell. */
export class UnknownCouncil extends Invalid {}

/** OtherNetwork says that a proof names another network throughout, in which it may be good. */
export class OtherNetwork extends Invalid {}

// Each reader below follows one line of the grammar. A structure that is hashed keeps its bytes in `encoded`.

const encoded = <T>(read: (r: Reader) => T) => (r: Reader) => {
  const start = r.at;
  return { ...read(r), encoded: r.since(start) };
};

const revision = (r: Reader): Revision => ({ term: r.u64(), seq: r.u64() });
const [mayWrite, mayPrune, mayGrant] = [0, 1, 2];

/** grants reads a chain, from the writer's own grant back to the one that the collection's key made. */
function grants(r: Reader) {
  const chain = [];
  for (let form = r.u8(); form !== 0; form = r.u8()) {
    must(form === 1 ? chain.length === 0 : form === 2 && chain.length < 3, "a chain of grants is malformed");
    chain.push({ writer: r.key(), signature: r.signature(), right: form === 1 ? mayWrite : r.u8(), plain: form === 1 });
    if (form === 1) return chain;
  }
  must(chain.every((g) => g.right <= mayGrant) && chain.at(-1)?.right !== mayWrite, "a chain of grants is malformed");
  return chain;
}

const bid = encoded((r) => ({ network: r.hash(), collection: r.key(), name: r.string(512), revision: revision(r), charter: r.hash(), grants: grants(r) }));
const isNone = (r: Revision) => r.term === 0n && r.seq === 0n;
const change = encoded((r) => {
  const c = { id: r.bytes(16), size: r.u32(), content: r.hash(), flags: r.u8(), conditional: r.bool(), parent: revision(r), keepFrom: revision(r) };
  const hideBelow = c.flags & 2 ? revision(r) : undefined;
  must(c.flags < 8 && !(hideBelow && isNone(hideBelow)), "a change is malformed");
  return { ...c, deleted: (c.flags & 1) === 1, hideBelow };
});
const proposal = encoded((r) => ({ bid: bid(r), change: change(r), signature: r.signature() }));
const quorum = encoded((r): Quorum => ({ signers: r.u16(), signatures: r.list(16, r.signature) }));

function prefix(r: Reader) {
  const p = { length: BigInt(r.u8()), bits: r.u64() };
  must(p.length <= 64n && p.bits >> p.length === 0n, "a prefix is malformed");
  return p;
}

function path(r: Reader) {
  const p = { siblings: r.list(40, r.hash), left: r.u64() };
  must(p.left >> BigInt(p.siblings.length) === 0n, "a path is malformed");
  return p;
}

const member = (r: Reader) => ({ id: r.key(), votingKey: r.key(), store: r.bytes(8) });
const end = (n: bigint) => ({ closes: n >> 63n === 1n, expires: BigInt.asUintN(63, n) });
const charter = encoded((r) => ({
  network: r.hash(), prefix: prefix(r), term: r.u64(), ...end(r.u64()), members: r.list(16, member),
  previous: r.hash(), since: r.u64(), gapFrom: r.u64(), gapTo: r.u64(),
}));
const epoch = encoded((r) => ({ network: r.hash(), number: r.u64(), council: r.u32(), time: r.u63(), root: r.hash(), history: r.hash() }));
const anchor = (r: Reader) => ({ path: path(r), epoch: epoch(r), stewards: quorum(r), bridge: path(r) });
const stamp = (r: Reader) => ({ path: path(r), anchor: anchor(r) });
const bound = encoded((r) => ({ prefix: prefix(r), from: r.u64() }));
const horizon = (r: Reader) => ({ ...bound(r), path: path(r) });

function proof(r: Reader) {
  must(r.magic("LPP", "a proof file") === 1, "the proof is of an unknown version");
  const p = { proposal: proposal(r), votes: quorum(r), charter: charter(r), anchor: anchor(r), stamp: r.optional(stamp) };
  return { ...p, horizon: p.stamp && p.charter.closes ? horizon(r) : undefined };
}

const contains = (p: ReturnType<typeof prefix>, block: Bytes) =>
  block.subarray(0, 8).reduce((first, byte) => (first << 8n) | BigInt(byte), 0n) >> (64n - p.length) === p.bits;

const rootOf = (p: ReturnType<typeof path>, leaf: Bytes) =>
  p.siblings.reduce((h, sibling, i) => sha256((p.left >> BigInt(i)) & 1n ? concat(Uint8Array.of(1), sibling, h) : concat(Uint8Array.of(1), h, sibling)), leaf);

/** checkAnchor throws unless the anchor holds for the leaf. It returns the epoch's time if the anchor is also vouched for. */
function checkAnchor(g: Genesis, a: ReturnType<typeof anchor>, leaf: Bytes): bigint | undefined {
  must(equal(a.epoch.network, g.network), "an epoch is of another network");
  must(equal(rootOf(a.path, leaf), a.epoch.root), "an anchor's path does not lead to its epoch");
  const council = g.councils[a.epoch.council];
  if (!council) throw new UnknownCouncil("the proof names stewards who are newer than the genesis file");
  const next = g.councils.at(a.epoch.council + 1);
  must(a.epoch.number >= council.from && (!next || a.epoch.number < next.from), "an epoch is not from its council's time");
  const hash = digest("epoch", a.epoch.encoded);
  must(holds(a.stewards, council.keys, quorumOf(council), hash), "the stewards' signatures are wrong");

  const newest = g.councils.at(-1)!;
  const stillSitting = signersOf(a.stewards, council.keys).filter((key) => newest.keys.some((k) => equal(k, key)));
  const vouched = !next || equal(rootOf(a.bridge, hash), next.history!) || stillSitting.length > mostBadOf(newest);
  return vouched ? a.epoch.time : undefined;
}

const bridgeEnd = (a: ReturnType<typeof anchor>) => rootOf(a.bridge, digest("epoch", a.epoch.encoded));

/** bridgesPart needs no genesis file, since a council leaves only one history. */
function bridgesPart(a: ReturnType<typeof anchor>, b: ReturnType<typeof anchor>): boolean {
  return a.epoch.council === b.epoch.council && a.bridge.siblings.length > 0 && b.bridge.siblings.length > 0 && !equal(bridgeEnd(a), bridgeEnd(b));
}

/** hasFalseBridge is for an anchor that holds. */
function hasFalseBridge(g: Genesis, a: ReturnType<typeof anchor>): boolean {
  const next = g.councils.at(a.epoch.council + 1);
  return !!next && a.bridge.siblings.length > 0 && !equal(bridgeEnd(a), next.history!);
}

/** Proven is what a valid proof says. Only verifyProof makes one. Times are in milliseconds since 1970. */
export interface Proven {
  verdict: "anchored" | "undated" | "unanchored";
  collection: Bytes;
  name: string;
  block: Bytes;
  revision: Revision;
  /** The newest revision that its writer knew of. */
  parent: Revision;
  proposalHash: Bytes;
  size: number;
  content: Bytes;
  deleted: boolean;
  /** Set in an order to prune, which hides or drops the revisions before this one and otherwise repeats the newest. */
  keepFrom?: Revision;
  /** Whether it has a false bridge. That does not bear on the verdict, but shows that the file has been altered. */
  altered: boolean;
  /** Whether it and the genesis file are of different councils, and no bridge between them could be checked. */
  unchecked: boolean;
  /** Whether the writer was not the collection's owner, but had the owner's grant. */
  granted: boolean;
  /** The earliest time at which the revision can have been committed, if the stewards vouch for one. */
  notBefore?: bigint;
  /** The latest such time, if the stewards vouch for one. */
  notAfter?: bigint;
}

/** verifyProof checks a proof file at the time `now`. It throws Invalid if the file proves nothing. */
export function verifyProof(g: Genesis, file: Bytes, now: bigint): Proven {
  must(file.length <= maxProofBytes, "the proof is too long");
  const { proposal, votes, charter, anchor, stamp, horizon } = Reader.whole(file, proof);
  const { bid, change } = proposal;
  const block = digest("block", bid.collection, bid.name);
  const proposalHash = digest("proposal", bid.encoded, change.encoded);
  const charterHash = digest("charter", charter.encoded);

  if (equal(bid.network, charter.network) && !equal(bid.network, g.network)) throw new OtherNetwork("the proof is of another network");
  must(equal(bid.network, g.network) && equal(charter.network, g.network), "the proof is of another network");
  const name = text(bid.name, "the block's name");
  must(/^[^\0-\x1f\x7f-\x9f]+$/.test(name), "the block's name is empty or has a control character");
  must(bid.revision.term >= 1n && bid.revision.seq >= 1n, "the revision has a zero in it");
  must(below(change.parent, bid.revision) && !below(bid.revision, change.keepFrom) && !(change.hideBelow && below(bid.revision, change.hideBelow)), "the revision refers to a later one");
  must(change.size <= (change.deleted ? 0 : maxBlockBytes), "the size is too large");
  bid.grants.forEach(({ writer, right, plain, signature }, i) => {
    const said = plain ? digest("grant", bid.network, writer) : digest("chained-grant", bid.network, bid.collection, writer, Uint8Array.of(right));
    must((i === 0 || right === mayGrant) && signed(bid.grants[i + 1]?.writer ?? bid.collection, said, signature), "the collection did not grant this writer anything");
  });
  const right = bid.grants[0]?.right ?? mayGrant;
  must(right >= mayPrune || (isNone(change.keepFrom) && change.flags < 2), "this writer may not drop revisions");
  must(signed(bid.grants[0]?.writer ?? bid.collection, proposalHash, proposal.signature), "the writer's signature is wrong");
  must(equal(bid.charter, charterHash), "the proposal names another charter");
  must(charter.term === bid.revision.term && charter.term === anchor.epoch.number, "the charter is of another term");
  must(charter.members.length === g.cohortSize, "the cohort has the wrong size");
  must(charter.prefix.length <= 24n && contains(charter.prefix, block), "the block is not this cohort's");
  must(holds(votes, charter.members.map((m) => m.votingKey), g.threshold, digest("vote", proposalHash)), "the cohort's votes are wrong");
  const notBefore = checkAnchor(g, anchor, charterHash);
  const notAfter = stamp && checkAnchor(g, stamp.anchor, digest("stamps", rootOf(stamp.path, digest("commit", proposal.encoded, votes.encoded))));
  if (stamp && horizon) {
    must(contains(horizon.prefix, block), "the stamp's horizon is for other blocks");
    must(equal(rootOf(horizon.path, digest("horizon", horizon.encoded)), stamp.anchor.epoch.root), "the stamp's horizon is not from its epoch");
  }

  const unexpired = (time?: bigint) => time !== undefined && time < charter.expires;
  const inTime = charter.closes
    ? !!horizon && notAfter !== undefined && charter.term >= horizon.from
    : unexpired(notAfter) || [now, notBefore, notAfter ?? now].every(unexpired);
  // A write can also hide its own parent, and a sweep's fence hides nothing. Neither is only a prune.
  const prunedBelow = change.hideBelow?.term && !below(change.parent, change.hideBelow) ? change.hideBelow : undefined;
  const verdict = notBefore === undefined ? "unanchored" : inTime ? "anchored" : charter.closes && !stamp ? "undated" : "unanchored";
  const anchors = stamp ? [anchor, stamp.anchor] : [anchor];
  const soundIfBridged = charter.closes ? !horizon || charter.term >= horizon.from : unexpired(stamp?.anchor.epoch.time) || [now, notBefore ?? now, notAfter ?? now].every(unexpired);
  const outruns = anchors.some((a) => a.bridge.siblings.length > 0 && a.epoch.council === g.councils.length - 1);
  return {
    verdict, unchecked: soundIfBridged && (verdict === "unanchored" || outruns),
    collection: bid.collection, name, block, revision: bid.revision, parent: change.parent, proposalHash,
    size: change.size, content: change.content, deleted: change.deleted, granted: right !== mayGrant,
    keepFrom: isNone(change.keepFrom) ? prunedBelow : change.keepFrom,
    altered: hasFalseBridge(g, anchor) || (!!stamp && (hasFalseBridge(g, stamp.anchor) || bridgesPart(anchor, stamp.anchor))),
    notBefore, notAfter,
  };
}

export const isContent = (p: Proven, bytes: Bytes) => bytes.length === p.size && equal(blake3(bytes), p.content);
