// The two verifiers must give the same verdict on everything: the vectors, damaged copies of them, and forgeries.
// SEED and CASES choose other and more cases.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { type TestContext, test } from "node:test";
import { Reader, blake3, leb128 } from "../verify/codec.ts";
import * as v from "../verify/index.ts";
import { Forger } from "./forge.ts";
import { base64, folderVectors, proofVectors } from "./vectors.ts";

const seed = Number(process.env.SEED ?? 1);
const cases = Number(process.env.CASES ?? 600);

interface Trial {
  genesis: string;
  proof?: v.Bytes;
  receipt?: v.Bytes;
  now?: number;
}

async function ourVerdict(t: Trial): Promise<{ verdict: string; why?: string }> {
  let onFailure = "refused";
  try {
    const genesis = v.parseGenesis(t.genesis);
    if (!t.proof && !t.receipt) return { verdict: `network ${v.hex(genesis.network)} with ${genesis.councils.length} councils` };
    onFailure = "invalid";
    const p = t.proof ? v.verifyProof(genesis, t.proof, BigInt(t.now!)) : (await v.verifyReceipt(genesis, t.receipt!, BigInt(t.now!))).proven;
    return { verdict: `${p.verdict} ${v.hex(p.block)} ${v.formatRevision(p.revision)} ${v.hex(p.proposalHash)} ${p.unchecked}` };
  } catch (error) {
    if (!(error instanceof v.Invalid)) throw error;
    return { verdict: onFailure, why: error.message };
  }
}

/** compare also insists that each of the expected verdicts is common, or the trials would show little. */
async function compare(t: TestContext, trials: Trial[], ...expected: string[]) {
  const encode = (bytes?: v.Bytes) => bytes && Buffer.from(bytes).toString("base64");
  const lines = trials.map((t) => JSON.stringify({ ...t, proof: encode(t.proof), receipt: encode(t.receipt) }));
  const output = execFileSync("go", ["run", "../internal/lab/judge"], { input: lines.join("\n"), encoding: "utf8", maxBuffer: 1 << 30 });
  const theirs = output.trim().split("\n").map((line) => JSON.parse(line));
  const tally: Record<string, number> = {};
  const reasons = new Set();
  const differences = new Map<string, string>();
  for (const [i, trial] of trials.entries()) {
    const ours = await ourVerdict(trial);
    const kind = ours.verdict.split(" ")[0];
    tally[kind] = (tally[kind] ?? 0) + 1;
    if (ours.why) reasons.add(ours.why);
    if (ours.verdict !== theirs[i].verdict) differences.set(`TypeScript: ${ours.why ?? kind}; Go: ${theirs[i].why}`, lines[i]);
  }
  t.diagnostic(`${JSON.stringify(tally)}, for ${reasons.size} different reasons`);
  assert(differences.size === 0, `with the seed ${seed}:\n${[...differences].flat().join("\n")}`);
  for (const kind of expected) assert(tally[kind] > trials.length / 20, `too few were ${kind}`);
}

const many = (make: (f: Forger) => Trial) => ((f) => Array.from({ length: cases }, () => make(f)))(new Forger(seed));

const geneses = new Map<string, string>(proofVectors.geneses.map((g: any) => [g.name, g.file]));
const proofs: Trial[] = proofVectors.proofs.map((p: any) => ({ genesis: geneses.get(p.genesis), proof: base64(p.file), now: p.now }));
const receipts: Trial[] = folderVectors.vectors.map((f: any) => ({ genesis: JSON.stringify(folderVectors.genesis), receipt: base64(f.receipt), now: folderVectors.now }));

test("they agree on every vector", (t) => compare(t, [...[...geneses.values()].map((genesis) => ({ genesis })), ...proofs, ...receipts], "anchored", "invalid"));

test("they agree on damaged proofs and receipts", (t) =>
  compare(t, many((f) => {
    const trial = f.pick([...proofs, ...receipts]);
    return { ...trial, proof: trial.proof && f.damage(trial.proof), receipt: trial.receipt && f.damage(trial.receipt) };
  }), "invalid"));

test("they agree on the vectors' manifests, damaged and signed again", (t) =>
  compare(t, many((f) => {
    const original = f.pick(receipts).receipt!;
    const r = new Reader(original.subarray(4));
    const frames = [];
    while (r.at < original.length - 4) frames.push(r.string(v.maxChunkBytes));
    f.genesis(0);
    return { receipt: f.receipt(0, [f.damage(frames[1]), ...frames.slice(2)]), genesis: f.genesisFile(), now: f.now };
  }), "invalid"));

test("they agree on forged genesis files", (t) => compare(t, many((f) => ({ genesis: f.genesis(0.006) })), "network", "refused"));

test("they agree on forged proofs", (t) =>
  compare(t, many((f) => {
    f.genesis(0);
    return { proof: f.proof(0.015, v.utf8(f.pick(["content", "content", ""]))), genesis: f.genesisFile(), now: f.now };
  }), "anchored", "undated", "unanchored", "invalid"));

for (const first of [false, true]) {
  test(`they agree on forged receipts in the ${first ? "first" : "present"} format`, (t) =>
    compare(t, many((f) => {
      f.genesis(0);
      return { receipt: f.receipt(f.pick([0, 0, 0, 0.01]), f.folder(f.pick([0.003, 0.02]), first)), genesis: f.genesisFile(), now: f.now };
    }), "anchored", "invalid"));
}

test("they agree at the limits that chance does not reach", (t) => {
  const string = (bytes: v.Bytes) => v.concat(leb128(bytes.length), bytes);
  const blob1 = (chunk: v.Bytes) => v.concat(leb128(chunk.length), leb128(0), blake3(chunk));
  const nested = (depth: number) => {
    const listings: v.Bytes[] = [new Uint8Array()];
    while (listings.length <= depth) listings.unshift(string(v.concat(string(v.utf8("d")), Uint8Array.of(1, 0, 0), blob1(listings[0]))));
    return [v.concat(v.utf8("LPA\x01\0\0"), blob1(listings[0])), ...listings.slice(0, -1)];
  };
  const manifestOf = (length: number) => {
    const links = Array.from({ length: 31 }, (_, i) => v.concat(string(v.utf8(`${100 + i}`)), Uint8Array.of(2, 0, 0, 0), string(new Uint8Array(4096))));
    const withNote = (n: number) => v.concat(v.utf8("LPA\x03\0\0"), string(new Uint8Array(n)), Uint8Array.of(0, 0, 31), v.utf8("a space!\0\0"), leb128(31), ...links);
    return [withNote(1000 + length - withNote(1000).length)];
  };
  const f = new Forger(seed);
  f.genesis(0);
  const trials = [nested(512), nested(513), manifestOf(131_072), manifestOf(131_073)].map((folder) => ({ receipt: f.receipt(0, folder), genesis: f.genesisFile(), now: f.now }));
  return compare(t, [...trials, { genesis: f.genesisFile().slice(0, -1) }, { genesis: f.genesisFile() + "{}" }], "invalid", "refused");
});
