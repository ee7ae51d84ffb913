// The verifier against the specification's vectors, and against what a real network once made.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import * as v from "../verify/index.ts";
import { base64, collect, folderVectors, proofVectors, vectorChunks } from "./vectors.ts";

const sameBytes = (a: v.Bytes, b: v.Bytes) => assert.equal(Buffer.compare(a, b), 0);
const copyOf = (bytes: v.Bytes): v.Copy => ({ size: bytes.length, read: async (from, to) => bytes.subarray(from, to) });

for (const { name, file, valid } of proofVectors.geneses) {
  test(`genesis: ${name}`, () => (valid ? void v.parseGenesis(file) : assert.throws(() => v.parseGenesis(file), v.Invalid)));
}

for (const s of proofVectors.signatures) {
  test(`signature: ${s.name}`, () => assert.equal(v.signed(v.unhex(s.key), v.unhex(s.digest), v.unhex(s.signature)), s.valid));
}

for (const p of proofVectors.proofs) {
  test(`proof: ${p.name}`, () => {
    const genesis = v.parseGenesis(proofVectors.geneses.find((g: any) => g.name === p.genesis).file);
    const verify = () => v.verifyProof(genesis, base64(p.file), BigInt(p.now));
    if (p.verdict === "invalid") return assert.throws(verify, v.Invalid);
    const got = verify();
    assert.deepEqual([got.verdict, v.hex(got.block), v.formatRevision(got.revision), v.hex(got.proposalHash)], [p.verdict, p.block, p.revision, p.proposal_hash]);
  });
}

for (const f of folderVectors.vectors) {
  test(`folder: ${f.name}`, async () => {
    const chunks = vectorChunks(f.chunks);
    const walk = async () => collect(v.parseManifest(base64(f.manifest)).walk(chunks));
    const read = async (e: v.Entry, from?: bigint, to?: bigint) => v.concat(...(await collect(v.readFile(chunks, e, from, to))));
    const receipt = v.verifyReceipt(v.parseGenesis(JSON.stringify(folderVectors.genesis)), base64(f.receipt), BigInt(folderVectors.now));

    if (f.fault === "index" || f.fault === "receipt") await assert.rejects(receipt, v.Invalid);
    else assert.equal((await receipt).proven.verdict, "anchored");
    if (f.fault === "index") return assert.rejects(walk, v.Invalid);
    const entries = await walk();
    const contents = Promise.all(entries.map((e) => (e.kind === "file" ? read(e) : new Uint8Array())));
    if (f.fault === "content") return assert.rejects(contents, v.Invalid);
    await contents;
    if (f.fault === "receipt") return;

    const folder = v.parseManifest(base64(f.manifest));
    assert.equal(entries.length, f.entries?.length ?? 0);
    for (const [i, e] of entries.entries()) {
      const want = f.entries[i];
      const content = base64(want.content);
      assert.deepEqual(
        [e.path, e.kind, e.permissions, e.modified, e.target ?? ""],
        [v.toPath(base64(want.path)), want.kind, want.perm, BigInt(want.seconds) * 1_000_000_000n + BigInt(want.nanoseconds), v.toPath(base64(want.target))],
      );
      assert.deepEqual(await folder.lookUp(chunks, e.path), e);
      assert.equal(await folder.lookUp(chunks, e.path + "/absent"), undefined);
      assert.deepEqual(await collect(folder.list(chunks, v.parentOf(e.path))), entries.filter((o) => v.parentOf(o.path) === v.parentOf(e.path)));
      if (e.kind !== "file") continue;
      sameBytes((await contents)[i], content);
      for (let from = 0; from < content.length; from++) {
        for (let to = from; to <= content.length; to++) sameBytes(await read(e, BigInt(from), BigInt(to)), content.subarray(from, to));
      }
      assert(await v.matches((await receipt).chunks, e, copyOf(content)));
      assert(!(await v.matches((await receipt).chunks, e, copyOf(content.length ? content.map((b) => b ^ 1) : Uint8Array.of(0)))));
    }
  });
}

test("the proofs of 753a175 verify", async () => {
  const dir = "../proof/testdata/753a175/";
  const genesis = v.parseGenesis(readFileSync(dir + "genesis.json", "utf8"));
  for (const name of readdirSync(dir).filter((n) => n.endsWith(".proof"))) v.verifyProof(genesis, readFileSync(dir + name), 0n);
  await v.verifyReceipt(genesis, readFileSync(dir + "folder.receipt"), 0n);
});

test("the proofs and the receipt of b1b6fac verify", async () => {
  const dir = "../proof/testdata/b1b6fac/";
  for (const file of ["genesis.json", "succession.json"]) {
    const genesis = v.parseGenesis(readFileSync(dir + file, "utf8"));
    for (const name of readdirSync(dir).filter((n) => n.endsWith(".proof"))) v.verifyProof(genesis, readFileSync(dir + name), 0n);
    await v.verifyReceipt(genesis, execFileSync("unzip", ["-p", "../archive/testdata/b1b6fac.zip", "receipt"]), 0n);
  }
});

test("a folder of 753a175 can be read", async () => {
  const unzip = (name: string) => execFileSync("unzip", ["-p", "../archive/testdata/753a175.zip", name], { maxBuffer: 1 << 24 });
  const receipt = await v.verifyReceipt(v.parseGenesis(unzip("genesis.json").toString()), unzip("receipt"), 0n);
  const chunks = v.checked((blob) => unzip(`blocks/.lanternpost/chunk/${v.chunkID(blob)}`));
  assert.deepEqual(await collect(v.parseManifest(unzip("blocks/old")).walk(chunks)), receipt.entries);
  for (const file of receipt.entries.filter((e) => e.kind === "file")) {
    assert(await v.matches(receipt.chunks, file, copyOf(v.concat(...(await collect(v.readFile(chunks, file)))))));
  }
});
