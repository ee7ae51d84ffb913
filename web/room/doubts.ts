// What the reader should know before relying on an answer, though it has passed the checks. Every page takes its notices from here.

import { type Proven, formatRevision, hex } from "../verify/index.ts";
import { h, link } from "./dom.ts";
import type { Hearsay, ProvenEdition } from "./gateway.ts";
import { linkTo, pinned } from "./place.ts";

const caution = (headline: string, text: string) => h("p.caution", {}, h("b", {}, headline + " "), text);
const gapNotice = (what: string) => caution("There is a gap.", `The gateway reports that the network has lost some of its records, so ${what}. If they do not come back, this stays until the owner saves it again, or accepts the gap for a list.`);

const undated = (advice: string) => caution("The proof is not yet dated.", `Its signatures are right, but it has no stamp to show that they were made while the signers held office. ${advice}`);
const unanchored = (more = "") => caution("The proof is unanchored.", `Its signatures are right, but nothing shows that they were made while the signers held office. The writer and former keepers could have made it up since. ${more}`);

const unchecked = (advice: string) => caution("The proof could not be checked in full.", `Its signatures are right, but the stewards have changed, and nothing here links those who signed it to those whom this page knows. ${advice}`);

const quoted = (word: string) => `'${word.replaceAll("'", "'\\''")}'`;

/** receiptDoubts are for a proof in a file, which gains nothing by waiting. Their advice leads to that very revision, since the newest may have other files. */
export function receiptDoubts(proven: Proven): HTMLElement[] {
  if (proven.verdict === "anchored" && !proven.unchecked) return [];
  if (proven.unchecked && proven.verdict !== "unanchored") return [unchecked("Check it with a newer copy of this page.")];
  const doubt = proven.unchecked ? unchecked("A newer receipt of the same revision has what this one lacks, if it is genuine.")
    : proven.verdict === "undated" ? undated("A receipt that was written in a revision’s first minutes never has one.")
    : unanchored("A newer receipt of the same revision may have what this one lacks.");
  const command = `lanternpost receipt --collection ${hex(proven.collection)} --revision ${formatRevision(proven.revision)} -o new.receipt -- ${quoted(proven.name)}`;
  return [doubt, h("p.soft", {}, "Export it again from ", link(linkTo(pinned(proven)), "this revision’s page"), ", or with ", h("code", {}, command))];
}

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

/** absenceDoubts are for the gateway's word that it has nothing to give. */
export const absenceDoubts = (said: Hearsay): HTMLElement[] => [
  ...listDoubts({ ...said, fresh: true }, "this may have been saved all the same"),
  ...(said.unsure ? [caution("This is unconfirmed.", "The gateway could not hear from enough of the network to be sure.")] : []),
];
