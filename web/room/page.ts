// The frame that every view fills in.

import { Invalid } from "../verify/index.ts";
import { type Child, fill, h, link, p, soft } from "./dom.ts";
import { doubts, absenceDoubts } from "./doubts.ts";
import { Lie, NoAnswer, Problem, distrustCache } from "./gateway.ts";
import { type Place, linkTo } from "./place.ts";
import { returnTo, takeSpot } from "./spot.ts";

export type Crumb = [text: string, href: string];

/** slowMilliseconds is how long a reader waits before being told why. */
const slowMilliseconds = 5000;

/** A Page is one visit to one address. Once the reader has moved on or it has failed, nothing more of it is shown. */
export class Page {
  private leaving = new AbortController();
  readonly signal = this.leaving.signal;
  private fetches = new AbortController();
  /** This aborts after `signal`, once the page's downloads have ended too. */
  readonly fetching = this.fetches.signal;
  private downloads = 0;
  readonly spot = takeSpot(this.signal);
  private main = document.querySelector("main")!;
  private trail = h("nav.trail", { "aria-label": "You are here" });

  constructor(private place: Place | undefined, private retry: () => void, private takesFocus: boolean) {
    const waiting = h("p.waiting", { role: "status" }, "Fetching and checking…");
    fill(this.main, this.trail, waiting);
    setTimeout(() => waiting.append(" The gateway is slow to answer."), slowMilliseconds);
  }

  leave() {
    this.leaving.abort();
    if (!this.downloads) this.stopFetching();
  }

  stopFetching = () => this.fetches.abort();

  keepFetchingUntil(ended: AbortSignal) {
    this.downloads++;
    ended.addEventListener("abort", () => !--this.downloads && this.signal.aborted && this.stopFetching());
  }

  crumbs(...crumbs: Crumb[]) {
    const all: Crumb[] = [["Collections", "#/"], ...crumbs];
    fill(this.trail, h("ol", {}, ...all.map(([text, href]) => h("li", {}, link(href, h("bdi", {}, text))))));
  }

  show(title: string, parts: { lead?: Child[]; body: Child[]; aside?: Child[] }) {
    if (this.signal.aborted) return;
    const heading = h("h1", { tabindex: "-1" }, h("bdi", {}, title));
    fill(this.main, this.trail, h("div.lead", {}, heading, ...(parts.lead ?? [])), h("div.body", {}, ...parts.body), parts.aside && h("aside", {}, ...parts.aside));
    this.announce(title, heading);
    returnTo(this.spot, this.main, this.signal);
  }

  private announce(title: string, heading: HTMLElement) {
    document.title = `${title} · Reading room`;
    if (this.takesFocus) heading.focus({ preventScroll: true });
  }

  /** fail takes down all that is shown, a film that is playing included, and says why. */
  fail = (error: unknown) => {
    if (this.signal.aborted) return;
    this.leave();
    const problem =
      error instanceof Problem ? error
      : error instanceof Invalid ? new Problem("This folder is malformed", `The gateway sent what was saved, but that breaks the rules for folders: ${error.message}.`)
      : new Problem("This browser could not finish", String(error));
    const lie = problem instanceof Lie;
    if (lie) distrustCache();
    const heading = h("h1", { tabindex: "-1" }, (lie ? "Warning. " : "") + problem.headline);
    fill(this.main, this.trail, h(lie ? "div.problem.alarm" : "div.problem", { role: "alert" },
      heading,
      p(problem.message),
      ...(problem.restsOn ? doubts(problem.restsOn, !!this.place?.revision) : []),
      ...(problem instanceof NoAnswer ? absenceDoubts(problem.hearsay) : []),
      lie && p("Nothing that failed the check has been shown or downloaded. The gateway, or something between it and you, is faulty or dishonest. Try another gateway, and tell whoever runs this one."),
      h("p.actions", {}, h("button", { click: this.retry }, "Try again"), !lie && !!this.place?.name && !this.place.history && link(linkTo({ ...this.place, history: true }), "See all revisions")),
    ));
    this.takesFocus = true;
    this.announce(problem.headline, heading);
    scrollTo(0, 0);
  };
}

export const section = (title: string, ...children: Child[]) => h("section", {}, h("h2", {}, title), ...children);
export const hearsay = (text: string) => section("What it cannot check", soft(text));
