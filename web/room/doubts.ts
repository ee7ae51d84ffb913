// What the reader should know before relying on an answer, though it has passed the checks. Every page takes its notices from here.

import { type Proven, formatRevision, hex } from "../verify/index.ts";
import { h } from "./dom.ts";
import type { Hearsay, ProvenEdition } from "./gateway.ts";

const caution = (headline: string, text: string) => h("p.caution", {}, h("b", {}, headline + " "), text);
const gapNotice = (what: string) => caution("There is a gap.", `The gateway reports that the network has lost some of its records, so ${what}.`);

const undated = (advice: string) => caution("The proof is not yet dated.", `Its signatures are right, but it has no stamp to show that they were made while the signers held office. ${advice}`);
const unanchored = (more = "") => caution("The proof is unanchored.", `Its signatures are right, but nothing shows that they were made while the signers held office. The writer and former keepers could have made it up since. ${more}`);

/** receiptDoubt is for a proof in a file, which gains nothing by waiting. */
export const receiptDoubt = ({ verdict }: Proven) =>
  verdict === "undated" ? undated("A receipt that was written in a revision’s first minutes never has one. Export it again with “lanternpost receipt”, or from the folder’s page, to get one that does.")
  : verdict === "unanchored" && unanchored("A receipt that is exported again may have what this one lacks.");

export function doubts({ proven, floor, hearsay }: ProvenEdition, cited: boolean): HTMLElement[] {
  const seenOtherwise = floor && formatRevision(floor.revision) === formatRevision(proven.revision) && floor.proposalHash !== hex(proven.proposalHash);
  return [
    proven.verdict === "unanchored" && unanchored(),
    proven.verdict === "undated" && (hearsay.unanchored
      ? unanchored("The gateway reports that it is too late for a stamp.")
      : undated("A new revision gets one within minutes, so look again later. If it never does, the writer and former keepers could have made it up.")),
    (seenOtherwise || hearsay.forked) &&
      caution("There are two revisions with this number.", `${seenOtherwise ? "This browser has seen" : "The gateway reports"} another that is also signed, so some of the peers have broken the rules.`),
    hearsay.gap ? gapNotice("a newer revision may have been lost")
    : !cited && !hearsay.fresh && caution("There may be a newer revision.", "The gateway could not confirm with the network that this is the newest."),
    cited && hearsay.unsure && caution("This revision is unconfirmed.", "The gateway could not hear from enough of the network to rule out that its owner has pruned it, or that it has missed its stamp."),
  ].filter((doubt) => !!doubt);
}

/** listDoubts are for a list, or for the gateway's word that there is nothing. `what` says what may be wrong with that. */
export const listDoubts = (said: Hearsay, what: string): HTMLElement[] => [
  said.gap ? gapNotice(what) : !said.fresh && caution("This list is unconfirmed.", `The gateway could not hear from enough of the network, so ${what}.`),
  said.unanchored && caution("This rests on an unanchored revision.", `The gateway reports one that the writer and former keepers could have made up, so ${what}.`),
  said.forked && caution("This rests on a forked revision.", `The gateway reports two revisions with one number, so ${what}.`),
].filter((doubt) => !!doubt);
