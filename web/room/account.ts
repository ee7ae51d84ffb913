// The account that the reader is given: what this browser checked, when the revision was saved, and what is only hearsay.

import { type Chunks, type Path, type Proven, below, equal, formatRevision, makeReceipt } from "../verify/index.ts";
import { type Child, day, field, fill, h, link, moment, p, save, soft } from "./dom.ts";
import { doubts } from "./doubts.ts";
import { download } from "./downloads.ts";
import { type Edition, type Gateway, Lie } from "./gateway.ts";
import { type Page, section } from "./page.ts";
import { type Place, linkTo, pinned } from "./place.ts";
import { gatewayURL, genesis, memory, settings } from "./settings.ts";

export const tick = (...children: Child[]) => h("li", {}, ...children);

/** savedOn gives the day that the stewards vouch for. */
export const savedOn = ({ notBefore, notAfter }: Proven) =>
  notAfter !== undefined ? `saved ${notBefore !== undefined && day(notBefore) === day(notAfter) ? "on" : "by"} ${day(notAfter)}`
  : notBefore !== undefined ? `saved on or after ${day(notBefore)}`
  : "of unproven date";

export function whenSaved({ notBefore, notAfter }: Proven, writersDate?: bigint): HTMLElement {
  const from = notBefore !== undefined && `after ${moment(notBefore)}`;
  const to = notAfter !== undefined && `before ${moment(notAfter)}`;
  return section("When it was saved",
    p(from || to ? `The network’s stewards vouch that it was saved ${[from, to].filter(Boolean).join(", and ")}.` : "Nobody whom this page trusts vouches for a date.", !to && " This copy of the proof lacks their stamp, which would narrow that down."),
    writersDate !== undefined && soft(`Its writer’s own clock said ${moment(writersDate)}.`),
  );
}

export const signatures = (proven: Proven) =>
  tick(`${proven.granted ? "A writer appointed by the collection’s owner" : "The collection’s owner"} signed revision ${formatRevision(proven.revision)}, and so did ${genesis.threshold} of the ${genesis.cohortSize} peers that the network chose to keep it.`);

/** pruning says what an order to prune has done. */
export const pruning = ({ keepFrom, parent }: Proven) =>
  // A bound that is above the parent is no revision itself.
  !!keepFrom && `This revision only prunes ${below(parent, keepFrom) ? "all earlier ones" : `those before ${formatRevision(keepFrom)}`}, and changes nothing else.`;

/** citedNotice says that an address names one revision and, once the gateway has answered, whether there is a newer one. */
function citedNotice({ proven, floor }: Edition, place: Place, gateway: Gateway): HTMLElement {
  const notice = h("p.notice", { role: "status" });
  const text = h("span");
  fill(notice, text, " ", link(linkTo({ ...place, revision: undefined }), "Go to the newest"));
  const seen = floor && below(proven.revision, floor.revision) && `This is an earlier revision. This browser has also seen ${formatRevision(floor.revision)}.`;
  const say = (more: string) => fill(text, seen || `This address always shows this revision, whatever is saved later. ${more}`);
  say("");
  gateway.prove(proven.name).then(({ proven: newest, hearsay }) => {
    const isLater = below(proven.revision, newest.revision);
    if (isLater && newest.keepFrom && !newest.deleted && equal(newest.content, proven.content)) {
      fill(text, `The newest revision that the gateway has, ${formatRevision(newest.revision)}, is an order to prune, and has the same contents as this one.`);
    } else if (isLater) {
      fill(text, h("b", {}, "This is an earlier revision. "), `${!newest.deleted ? "There is a newer one," : newest.keepFrom ? "It was withdrawn before" : "It was withdrawn in"} ${formatRevision(newest.revision)}, ${savedOn(newest)}.`);
    } else say(hearsay.fresh ? "The gateway says that it is still the newest." : "There may be a newer one.");
  }, () => say("This browser could not find out whether there is a newer one."));
  return notice;
}

/** seal is what comes below a title. */
export function seal(edition: Edition, place: Place, gateway: Gateway, checked: Child): Child[] {
  const { proven } = edition;
  const cautions = doubts(edition, !!place.revision);
  return [
    h(cautions.length ? "p.seal.doubtful" : "p.seal", {}, h("b", { role: "status" }, checked), ` Revision ${formatRevision(proven.revision)}, ${savedOn(proven)}. `, link(linkTo({ ...place, history: true }), "All revisions")),
    ...cautions,
    proven.keepFrom && soft(pruning(proven)),
    place.revision && citedNotice(edition, place, gateway),
    citation(proven, place.path),
  ];
}

function citation(proven: Proven, path?: Path): HTMLElement {
  const address = `${gatewayURL()}/read/${linkTo(pinned(proven, path))}`;
  const input: HTMLInputElement = h("input", { readonly: "", value: address, focus: () => input.select() });
  const done = h("span.soft", { role: "status" });
  const copy = async () => {
    input.select();
    const copied = await navigator.clipboard?.writeText(address).then(() => true, () => false);
    done.textContent = copied ? "Copied." : "This browser does not let the page copy. The link is selected, so that you can.";
  };
  return h("div.citation", {}, field("A permanent link", input), h("button", { click: copy }, "Copy the link"), done);
}

/** evidence offers what another program needs to check this. A folder's proof names no file, so its receipt is offered first. */
export function evidence(page: Page, { proven, proof, bytes }: Edition, gateway: Gateway, chunks?: Chunks): HTMLElement {
  // The page may have been open since before the stamp came. If the gateway has no better proof, or none, the first one is still good.
  const bestProof = async () => {
    const again = proven.verdict === "anchored" ? undefined : await gateway.prove(proven.name, proven.revision).catch((error) => (error instanceof Lie ? Promise.reject(error) : undefined));
    return again?.proven.verdict === "anchored" && equal(again.proven.proposalHash, proven.proposalHash) ? again.proof : proof;
  };
  const saveProof = () => bestProof().then((best) => save(`${name}.proof`, best), page.fail);
  const name = `${proven.name} ${formatRevision(proven.revision)}`;
  const button = (text: string, click: () => unknown) => h("button.quiet", { click }, text);
  if (!chunks) return h("p.actions", {}, button("Download the proof", saveProof));
  const progress = h("progress", { hidden: "", "aria-label": "Making the receipt" });
  const receipt = async () => {
    if (!progress.hidden) return;
    progress.hidden = false;
    await download(page, `${name}.receipt`, bestProof().then((best) => makeReceipt(best, bytes, chunks)).then((parts) => new Blob(parts as BlobPart[])), progress);
    progress.hidden = true;
  };
  return section("Evidence to keep",
    soft("The receipt has the name and hash of every file in this revision. The proof alone names no file."),
    h("p.actions", {}, button("Download the folder’s receipt", receipt), progress, button("Download the folder’s proof", saveProof)),
  );
}

/** account is the column beside a folder or a file. */
export function account(edition: Edition, place: Place, writersDate: bigint | undefined, bytes: HTMLElement): Child[] {
  const { proven, floor, hearsay } = edition;
  return [
    section("What this browser checked", h("ul.ticks", {},
      signatures(proven),
      bytes,
      place.revision ? tick("It is the revision that the link names.") : floor && tick("It is no older than any revision that this browser has seen."),
    )),
    whenSaved(proven, writersDate),
    section("What it cannot check",
      !place.revision && soft(
        hearsay.fresh ? "That this is the newest revision is the gateway’s word. " : "Even the gateway does not say that this is the newest revision. ",
        memory.lasting ? "This browser remembers it, and will warn you if it is offered an older one." : "This browser will not let the page remember it beyond this visit.",
      ),
      settings.standalone
        ? soft("The checks are only as good as this page, so keep a copy that came from someone you trust.")
        : soft("This page itself came from the gateway, which could have altered it. To rule that out, use ", link("#/", "a copy of your own"), "."),
    ),
  ];
}
