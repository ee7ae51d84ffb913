// Everything that comes from a gateway comes through here, and leaves either checked or marked as the gateway's word.

import * as v from "../verify/index.ts";
import { legible } from "./dom.ts";
import { type Floor, floorOf, raiseFloor } from "./floors.ts";
import { gatewayURL, genesis } from "./settings.ts";

/** A Problem is put to the reader in place of the page. Its message says what happened. If that is drawn from a revision, the doubts about that are shown too. */
export class Problem extends Error {
  constructor(readonly headline: string, message: string, readonly restsOn?: ProvenEdition) {
    super(message);
  }
}

/** A Lie is an answer that no honest gateway gives. */
export class Lie extends Problem {}

/** Withdrawn is a name whose newest revision is proven to be a tombstone. */
export class Withdrawn extends Problem {}

/** NoAnswer is the gateway's word that it has nothing to give, with the marks that it has put on that. */
export class NoAnswer extends Problem {
  /** `namesRevision` says that the gateway has a proof, which it cannot confirm to be the newest. */
  constructor(headline: string, message: string, readonly hearsay: Hearsay, readonly namesRevision = false) {
    super(headline, message);
  }
}

/** NotFound is the gateway's word that there is no such thing. */
export class NotFound extends NoAnswer {
  constructor(what: string, hearsay: Hearsay, advice = "") {
    super("Not found", `The gateway says that there is no ${what}. That is only its word. ${advice}`, hearsay);
  }
}

export const noSuchName = (name: string, hearsay: Hearsay) =>
  new NotFound(`folder called “${legible(name)}”`, hearsay, `A link from another network ends like this too: this page reads the one called “${legible(genesis.name)}”.`);

const altered = (how: string) => new Lie("This is not what was saved", `The gateway sent something that fails this browser’s check: ${how}.`);

const older = (floor: Floor, shown: string) =>
  new Lie("The gateway is showing the past", `This browser has seen proof of revision ${v.formatRevision(floor.revision)}, but the gateway ${shown}.`);

/** Hearsay is what the gateway says of an answer, and nobody can check. */
export type Hearsay = Record<"fresh" | "gap" | "forked" | "unanchored" | "unsure", boolean>;

/** A ProvenEdition is one revision of a block, whose proof has been checked. */
export interface ProvenEdition {
  proven: v.Proven;
  proof: v.Bytes;
  /** The floor as it was before this revision was asked for. */
  floor?: Floor;
  hearsay: Hearsay;
}

/** An Edition has its checked bytes too. */
export interface Edition extends ProvenEdition {
  bytes: v.Bytes;
}

/** maxListBytes bounds what is read of a list of folders or of proofs, which may honestly be longer. It has room for some ten thousand proofs. */
const maxListBytes = 32 << 20;
/** keptChunks is enough for the lists above a film's chunks and for those that are fetched ahead. */
const keptChunks = 24;

/** Once a gateway has lied, the browser's cache may hold the lie, so it is passed over from then on. */
let cache: RequestCache = "default";
export const distrustCache = () => void (cache = "reload");

let trusted = genesis;

/** silenceSeconds is three times as long as a gateway waits for a network that sends it nothing. */
const silenceSeconds = 30;
/** A browser queues requests, so one is given up only if the gateway has sent nothing for any of them. */
let lastHeard = 0;

/** watch returns a controller that also aborts with the signal, and with a Problem once the gateway has been silent for too long. */
function watch(signal: AbortSignal): AbortController {
  const request = new AbortController();
  const began = performance.now();
  const timer = setInterval(() => {
    if (performance.now() - Math.max(began, lastHeard) < silenceSeconds * 1000) return;
    request.abort(new Problem("The gateway does not answer", `This browser has had nothing from ${gatewayURL()} for ${silenceSeconds} seconds.`));
  }, 1000);
  request.signal.addEventListener("abort", () => clearInterval(timer));
  signal.addEventListener("abort", () => request.abort(), { signal: request.signal });
  if (signal.aborted) request.abort();
  return request;
}

/** A Gateway reads one collection, until its signal aborts. */
export class Gateway {
  private kept = new Map<string, Promise<v.Bytes>>();

  constructor(private collection: string, private signal: AbortSignal) {}

  /** get is for what no honest gateway makes longer than the limit. */
  private async get(path: string, limit: number, floor?: Floor) {
    const reply = await this.getStart(path, limit, floor);
    if (reply.cut) throw altered("it is longer than it can be");
    return reply;
  }

  /** getStart stops reading once it is past the limit. It passes a floor on, so that an honest gateway refuses rather than give something older. */
  private async getStart(path: string, limit: number, floor?: Floor) {
    const headers = floor && { "Lanternpost-Min-Revision": v.formatRevision(floor.revision) };
    if (!gatewayURL()) throw new Problem("Choose a gateway first", "This page reads through a gateway, and has not been told of one. Give its address on the first page.");
    const parts = [];
    let reply: Response;
    let cut = false;
    const request = watch(this.signal);
    try {
      // The page shows each caveat, so it is not locked out while the network cannot confirm an answer.
      const lenient = /^\/v1\/(blocks|folders)\//.test(path) ? `${path.includes("?") ? "&" : "?"}allow-unconfirmed` : "";
      reply = await fetch(gatewayURL() + path + lenient, { signal: request.signal, headers, cache, credentials: "omit" });
      const body = reply.body!.getReader();
      for (let part, room = reply.ok ? limit : Infinity; (part = (await body.read()).value); ) {
        parts.push(part);
        lastHeard = performance.now();
        if ((cut = (room -= part.length) < 0) || !reply.ok) break;
      }
    } catch {
      throw request.signal.reason instanceof Problem ? request.signal.reason : new Problem("The gateway does not answer", `This browser could not get an answer from ${gatewayURL()}.`);
    } finally {
      request.abort(); // This also drops the rest of a reply that was cut.
    }
    const says = (header: string, value = "true") => reply.headers.get(`Lanternpost-${header}`) === value;
    const bytes: v.Bytes = v.concat(...parts);
    const hearsay = { fresh: says("Fresh"), gap: says("Gap"), forked: says("Forked"), unanchored: says("Anchored", "false") && says("Undated", "false"), unsure: says("Unsure") };
    if (reply.ok || reply.status === 404) return { found: reply.ok, bytes, cut, hearsay };
    if (!reply.headers.get("Content-Security-Policy")?.includes("sandbox")) { // A gateway sends that with every answer.
      throw new Problem("The gateway does not answer", `Something in front of ${gatewayURL()}, such as a proxy, has answered in its place with the status ${reply.status}.`);
    }
    const atLeast = headers ? " that is as new as the one this browser has seen" : "";
    throw new NoAnswer("This cannot be had just now", `The gateway could not ${reply.status === 503 ? `get an answer from the network${atLeast}` : "serve this"}. It says: “${new TextDecoder().decode(bytes).slice(0, 300).trim()}”`, hearsay, reply.headers.has("Lanternpost-Revision"));
  }

  /** A browser would tidy away a name of "." or "..", so the slash before it is escaped, which the gateway reads all the same. */
  private block = (name: string) => `/v1/blocks/${this.collection}${name === "." || name === ".." ? "%2F" : "/"}${encodeURIComponent(name)}`;

  /** list reads a list in JSON. If that is too long, `shorten` makes a whole list of its start. */
  private async list<T>(path: string, read: (item: any) => T, shorten: (start: string) => string, floor?: Floor) {
    const { found, bytes, cut, hearsay } = await this.getStart(path, maxListBytes, floor);
    const text = (cut ? shorten : String)(new TextDecoder().decode(bytes));
    try {
      const items: T[] = found ? JSON.parse(text).map(read) : [];
      return { items, cut, ...hearsay, fresh: hearsay.fresh || !found };
    } catch {
      throw altered("a list cannot be read");
    }
  }

  /** learnOfStewards takes later councils from the gateway's genesis file. They prove themselves, but must follow on from ours. */
  private async learnOfStewards() {
    const offered = v.parseGenesis(new TextDecoder().decode((await this.get("/genesis.json", maxListBytes)).bytes));
    const describe = (g: v.Genesis) => g.councils.slice(0, trusted.councils.length).map((c) => [c.from, ...[g.network, c.history ?? g.network, ...c.keys].map(v.hex)]).join(";");
    v.must(describe(offered) === describe(trusted), "its genesis file is not a later form of the one in this page");
    trusted = offered;
  }

  /** verify checks that a proof is valid and is for the named block, and raises that block's floor. */
  async verify(name: string, proof: v.Bytes): Promise<v.Proven> {
    const check = async () => v.verifyProof(trusted, proof, BigInt(Date.now()));
    try {
      const proven = await check().catch((error) => (error instanceof v.UnknownCouncil ? this.learnOfStewards().then(check) : Promise.reject(error)));
      v.must(v.hex(proven.collection) === this.collection && proven.name === name, "the proof is for something else");
      raiseFloor(proven);
      return proven;
    } catch (error) {
      if (error instanceof v.OtherNetwork) throw new Problem("This gateway serves another network", `Its proof is not of “${legible(genesis.name)}”, the only network that this page can check. Use a gateway of that network, or a reading room of the other.`);
      throw error instanceof v.Invalid ? altered(error.message) : error;
    }
  }

  /** folders returns the names of the collection's folders, on the gateway's word. */
  folders = () => this.list(`/v1/folders/${this.collection}`, (folder) => ({ name: String(folder.name), title: String(folder.title) }), () => {
    throw new Problem("This list is too long", "The gateway lists more folders than this page can take. A link to one of them still works.");
  });

  /** history returns a block's proofs, which the gateway says are newest first. It has verified the first, and held it against the floor. If `cut`, the oldest are left out. */
  async history(name: string) {
    const floor = floorOf(this.collection, name);
    const wholeEntries = (start: string) => start.slice(0, start.lastIndexOf("}") + 1) + "]"; // No entry has a brace inside it.
    const { items, cut, ...hearsay } = await this.list(this.block(name) + "?log", (entry) => v.pathBytes(atob(entry.proof)), wholeEntries, floor);
    const newest = items.length ? await this.verify(name, items[0]) : undefined;
    if (floor && !newest) throw older(floor, "says that there is no such folder");
    if (floor && v.below(newest!.revision, floor.revision)) throw older(floor, `lists nothing after ${v.formatRevision(newest!.revision)}`);
    return { proofs: items, newest, cut, hearsay };
  }

  async content(p: v.Proven): Promise<v.Bytes> {
    const { found, bytes } = await this.get(`${this.block(p.name)}?revision=${v.formatRevision(p.revision)}`, v.maxBlockBytes);
    if (!found) throw new Problem("This revision cannot be had", "The gateway has its proof, but says that it cannot find its contents.");
    if (!v.isContent(p, bytes)) throw altered("the contents are not those that the proof is for");
    return bytes;
  }

  /** prove returns the checked proof of the given revision of a block, or else of the newest. That may be a tombstone. */
  async prove(name: string, revision?: v.Revision): Promise<ProvenEdition> {
    const floor = floorOf(this.collection, name);
    const query = revision ? `?revision=${v.formatRevision(revision)}&proof` : "?proof";
    let refusal: NoAnswer | undefined; // which is how a tombstone comes that is not confirmed
    let { found, bytes: proof, hearsay } = await this.get(this.block(name) + query, v.maxProofBytes, revision ? undefined : floor).catch((error) => {
      if (revision || !(error instanceof NoAnswer && error.namesRevision)) throw error;
      refusal = error;
      return { found: false, bytes: v.concat(), hearsay: error.hearsay };
    });
    let proven = found ? await this.verify(name, proof) : undefined;
    if (!found && !revision) {
      // Only the log has the proof of a tombstone. By now the name may have been written again, and then that is what to open.
      const log = await this.history(name);
      if (log.newest) [proven, proof, hearsay] = [log.newest, log.proofs[0], { ...log.hearsay, unanchored: hearsay.unanchored && log.newest.deleted }];
    }

    if (!proven) {
      if (refusal) throw refusal;
      const hasOthers = revision && (await this.history(name).then((log) => !!log.newest, () => true));
      throw hasOthers ? new NotFound(`revision ${v.formatRevision(revision)} of “${legible(name)}”, which its owner may have dropped`, hearsay) : noSuchName(name, hearsay);
    }
    if (revision && v.formatRevision(revision) !== v.formatRevision(proven.revision)) throw altered("it is not the revision that this link cites");
    if (!revision && floor && v.below(proven.revision, floor.revision)) throw older(floor, `offers ${v.formatRevision(proven.revision)} as the newest`);
    return { proven, proof, floor, hearsay };
  }

  /** open returns the given revision of a block, or else the newest. */
  async open(name: string, revision?: v.Revision, manifest = ""): Promise<Edition> {
    const edition = await this.prove(name, revision);
    const { proven } = edition;
    // No gateway can forge a proof, so it is not the one to blame for this.
    if (!v.hex(proven.content).startsWith(manifest)) {
      throw new Problem("This link is damaged, or cites something else",
        `Revision ${v.formatRevision(proven.revision)} has a valid proof, but not the hash that is in the link. Compare the link with its source. If it is exact, the network’s peers have signed two revisions with this number, and another gateway may have the other.`);
    }
    if (proven.deleted) {
      const number = v.formatRevision(proven.revision);
      const when = proven.keepFrom ? `before revision ${number}, in which its owner pruned it` : `in revision ${number}`;
      throw new Withdrawn("This was withdrawn", `A writer of the collection deleted “${legible(name)}” ${when}, and this browser has checked the proof of that.`, edition);
    }
    return { ...edition, bytes: await this.content(proven) };
  }

  private fetchChunk = v.checked(async (blob) => {
    const { found, bytes } = await this.get(`/v1/chunks/${this.collection}/${v.chunkID(blob)}`, v.maxChunkBytes);
    if (!found) throw new Problem("A part of this is missing", "It was saved, but the gateway says that it cannot find it.");
    return bytes;
  });

  chunks: v.Chunks = (blob) => {
    const id = v.chunkID(blob);
    const chunk = this.kept.get(id) ?? this.fetchChunk(blob).catch((error) => Promise.reject(error instanceof v.Invalid ? altered(error.message) : error));
    this.kept.delete(id);
    this.kept.set(id, chunk);
    if (this.kept.size > keptChunks) this.kept.delete(this.kept.keys().next().value!);
    return chunk;
  };
}
