// The genesis file and its successions, as docs/spec/proofs.md has them.

import { type Bytes, Invalid, concat, digest, equal, hex, holds, leb128, must, unhex, utf8 } from "./codec.ts";

export interface Council {
  keys: Bytes[];
  /** The number of its first epoch. */
  from: bigint;
  /** The Merkle root over all the epochs before its own. The founders have none. */
  history?: Bytes;
}

/** A Genesis is a genesis file that has passed every check. */
export interface Genesis {
  network: Bytes;
  name: string;
  cohortSize: number;
  threshold: number;
  /** The founders come first. */
  councils: Council[];
}

export const quorumOf = (c: Council) => Math.floor((2 * c.keys.length) / 3) + 1;
export const mostBadOf = (c: Council) => Math.floor((c.keys.length - 1) / 3);

type Fields = Record<string, unknown>;

// JSON.parse rounds large integers, so each number is first wrapped in an object that keeps its digits.
const digits = "the digits of a number";

function parseJSON(file: string): unknown {
  const token = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;
  try {
    JSON.parse(file);
    return JSON.parse(file.replace(token, (t) => (t[0] === '"' ? t : `{"${digits}":"${t}"}`)));
  } catch {
    throw new Invalid("the genesis file is not JSON");
  }
}

function object(v: unknown, what: string): Fields {
  must(v == null || (typeof v === "object" && !Array.isArray(v) && !(digits in v)), `${what} is not an object`);
  return (v ?? {}) as Fields;
}

function list(v: unknown, what: string): unknown[] {
  must(v == null || Array.isArray(v), `${what} is not a list`);
  return v ?? [];
}

function integer(v: unknown, bits: bigint, what: string): bigint {
  const written = v == null ? "0" : (v as Fields)[digits];
  must(typeof written === "string" && /^\d+$/.test(written), `${what} is not a whole number`);
  must(BigInt(written) >> bits === 0n, `${what} is too large`);
  return BigInt(written);
}

function bytes(v: unknown, n: number, what: string): Bytes {
  if (v == null) return new Uint8Array(n);
  must(typeof v === "string" && v.length === 2 * n && /^[0-9a-f]*$/i.test(v), `${what} is not ${n} bytes in hexadecimal`);
  return unhex(v);
}

const nanoseconds: Record<string, bigint> = { h: 3600_000_000_000n, m: 60_000_000_000n, s: 1_000_000_000n, ms: 1_000_000n, µs: 1000n, us: 1000n, ns: 1n };

function duration(v: unknown, what: string): bigint {
  const part = /(\d+)(?:\.(\d+))?(h|ms|m|s|µs|us|ns)/g;
  must(typeof v === "string" && v.replace(part, "") === "", `${what} is not a duration`);
  let sum = 0n;
  for (const [, whole, fraction = "", unit] of v.matchAll(part)) {
    sum += (BigInt(whole + fraction) * nanoseconds[unit]) / 10n ** BigInt(fraction.length);
  }
  must(sum > 0n && sum >> 63n === 0n, `${what} is out of range`);
  return sum;
}

const timers = ["heartbeat", "lease", "silence", "outage", "rekey", "handover", "write_off", "charter", "tenure", "stamp", "reconcile", "audit", "release"];

function timing(v: unknown): bigint[] {
  const fields = object(v, "timing");
  const t = Object.fromEntries(timers.map((name) => [name, duration(fields[name], name)]));
  const leaseAndDrift = (t.lease * 5n) / 4n;
  must(t.lease >= 2n * t.heartbeat && t.silence >= 2n * t.heartbeat, "lease or silence is under two heartbeats");
  must(t.handover > leaseAndDrift && t.release > leaseAndDrift, "handover or release does not outlast a lease");
  must(t.charter >= 4n * t.stamp, "a charter lasts under four stamps");
  return timers.map((name) => t[name]);
}

function stewards(v: unknown): Bytes[] {
  const keys = list(v, "stewards").map((s) => bytes(object(s, "a steward").id, 32, "a steward's id"));
  must(keys.length >= 1 && keys.length <= 16, "a council does not have from 1 to 16 stewards");
  must(new Set(keys.map(hex)).size === keys.length, "a steward sits twice in one council");
  return keys;
}

const roster = (keys: Bytes[]) => concat(leb128(keys.length), ...keys);

function text(v: unknown, what: string): Bytes {
  must(v == null || typeof v === "string", `${what} is not a string`);
  const encoded = utf8(v ?? "");
  return concat(leb128(encoded.length), encoded);
}

/** addressed encodes a council with its addresses. */
function addressed(v: unknown, keys: Bytes[]): Bytes {
  const all = list(v, "stewards").map((steward, i) => {
    const s = object(steward, "a steward");
    const addrs = list(s.addrs, "addrs").map((a) => text(a, "an address"));
    return concat(keys[i], leb128(addrs.length), ...addrs, text(s.consensus, "consensus"));
  });
  return concat(leb128(all.length), ...all);
}

function succession(v: unknown, network: Bytes, before: Council): Council {
  const s = object(v, "a succession");
  const next = { keys: stewards(s.stewards), from: integer(s.from_epoch, 64n, "from_epoch"), history: bytes(s.history, 32, "history") };
  must(!before.history || next.from > before.from, "the successions are out of order");
  const by = object(s.signed_by, "signed_by");
  const quorum = {
    signers: Number(integer(by.signers, 16n, "signers")),
    signatures: list(by.signatures, "signatures").map((s) => bytes(s, 64, "a signature")),
  };
  const epoch = concat(network, leb128(next.from), leb128(0), leb128(0), new Uint8Array(32), next.history);
  const signed = (label: string, council: Bytes) => holds(quorum, before.keys, quorumOf(before), digest(label, epoch, council));
  must(
    signed("succession", roster(next.keys)) || signed("succession-with-addresses", addressed(s.stewards, next.keys)),
    "a succession was not signed by the council before it",
  );
  return next;
}

/** parseGenesis checks the text of a genesis file. It throws Invalid if the file must be refused. */
export function parseGenesis(file: string): Genesis {
  const g = object(parseJSON(file), "the genesis file");
  const [version, created, n, t, peers, seats, rules] = ["version", "created_unix_ms", "cohort_size", "threshold", "founding_peers", "seats_per_peer", "rules"].map(
    (field) => integer(g[field], 63n, field),
  );
  must(version === 1n, "the genesis file is not of version 1");
  must(n <= 16n && 2n * t > n && t <= n, "the threshold is not a majority of a cohort of at most 16");
  must(peers >= n && seats >= 1n, "there are too few founding peers or seats");
  const name = g.name ?? "";
  must(typeof name === "string", "the name is not a string");
  const inviters = list(g.inviters, "inviters").map((key) => bytes(key, 32, "an inviter"));
  must(inviters.length >= 1 && inviters.length <= 64, "there are not from 1 to 64 inviters");
  const councils: Council[] = [{ keys: stewards(g.stewards), from: 0n }];

  const network = digest(
    "genesis",
    leb128(version), leb128(utf8(name).length), utf8(name),
    ...[created, n, t, peers, seats, ...timing(g.timing)].map(leb128),
    roster(inviters), roster(councils[0].keys),
    ...(rules ? [leb128(rules)] : []),
  );
  must(equal(network, bytes(g.network, 32, "network")), "the genesis file was changed after its network was named");

  for (const s of list(g.successions, "successions")) councils.push(succession(s, network, councils.at(-1)!));
  return { network, name, cohortSize: Number(n), threshold: Number(t), councils };
}
