// The frame that every view fills in, and the list with a filter that several of them use.

import { Invalid } from "../verify/index.ts";
import { type Child, counted, field, fill, h, link, p, soft } from "./dom.ts";
import { Lie, Problem, distrustCache } from "./gateway.ts";
import { type Place, linkTo } from "./place.ts";

export type Crumb = [text: string, href: string];

/** A Page is one visit to one address. Once the reader has moved on or it has failed, nothing more of it is shown. */
export class Page {
  private leaving = new AbortController();
  readonly signal = this.leaving.signal;
  private main = document.querySelector("main")!;
  private trail = h("nav.trail", { "aria-label": "You are here" });

  constructor(private place: Place | undefined, private retry: () => void, private takesFocus: boolean) {
    fill(this.main, this.trail, h("p.waiting", { role: "status" }, "Fetching and checking…"));
  }

  leave = () => this.leaving.abort();

  crumbs(...crumbs: Crumb[]) {
    const all: Crumb[] = [["Collections", "#/"], ...crumbs];
    fill(this.trail, h("ol", {}, ...all.map(([text, href]) => h("li", {}, link(href, h("bdi", {}, text))))));
  }

  show(title: string, parts: { lead?: Child[]; body: Child[]; aside?: Child[] }) {
    if (this.signal.aborted) return;
    const heading = h("h1", { tabindex: "-1" }, h("bdi", {}, title));
    fill(this.main, this.trail, h("div.lead", {}, heading, ...(parts.lead ?? [])), h("div.body", {}, ...parts.body), parts.aside && h("aside", {}, ...parts.aside));
    this.announce(title, heading);
  }

  private announce(title: string, heading: HTMLElement) {
    document.title = `${title} · Reading room`;
    if (this.takesFocus) heading.focus({ preventScroll: true });
    scrollTo(0, 0);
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
      lie && p("Nothing that failed the check has been shown or downloaded. The gateway, or something between it and you, is faulty or dishonest. Try another gateway, and tell whoever runs this one."),
      h("p.actions", {}, h("button", { click: this.retry }, "Try again"), !lie && !!this.place?.name && !this.place.history && link(linkTo({ ...this.place, history: true }), "See all revisions")),
    ));
    this.takesFocus = true;
    this.announce(problem.headline, heading);
  };
}

const fold = (text: string) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

/** A Catalogue shows items some at a time, with a filter by name. It makes each row only when it is first shown. */
export class Catalogue {
  private items: { name: string; first: boolean; make: () => HTMLElement; row?: HTMLElement }[] = [];
  private limit: number;
  private filter = h<HTMLInputElement>("input", { type: "search", autocomplete: "off", spellcheck: "false", input: () => ((this.limit = this.step), this.draw()) });
  private count = h("p.soft", { role: "status" });
  private more = h("button", { click: () => this.showMore() }, "Show more");
  readonly element: HTMLElement;
  /** Whether more items are on their way. */
  loading = false;

  /** The rows go into `rows`, which is `container` or a part of it. */
  constructor(private noun: string, private step: number, private rows: HTMLElement, private container = rows, filtered = true) {
    this.limit = step;
    this.element = h("div.catalogue", {}, h("div.tools", {}, filtered && field("Filter by name", this.filter), this.count), container, this.more);
  }

  /** Items are shown in the order in which they were added, except that those marked `first` come before the rest. */
  add = (name: string, make: () => HTMLElement, first = false) => this.items.push({ name: fold(name), first, make });

  private showMore() {
    const shown = this.limit;
    this.limit += this.step;
    this.draw();
    this.rows.children[shown]?.querySelector("a")?.focus();
  }

  draw() {
    const wanted = fold(this.filter.value.trim());
    const found = this.items.filter((item) => item.name.includes(wanted)).sort((a, b) => +b.first - +a.first);
    const rows = found.slice(0, this.limit).map((item) => (item.row ??= item.make()));
    // Rows that stay where they are must not be moved, or one of them would lose the keyboard's focus.
    if ([...this.rows.children].every((row, i) => row === rows[i])) this.rows.append(...rows.slice(this.rows.children.length));
    else fill(this.rows, ...rows);
    this.count.textContent = (wanted ? `${found.length.toLocaleString("en-GB")} of ` : "") + counted(this.items.length, this.noun) + (this.loading ? " so far…" : "");
    this.more.hidden = found.length <= this.limit;
    this.container.hidden = found.length === 0;
  }
}

export const section = (title: string, ...children: Child[]) => h("section", {}, h("h2", {}, title), ...children);
export const gapNotice = (what: string) => h("p.caution", {}, h("b", {}, "There is a gap. "), `The gateway reports that the network has lost some of its records, so ${what}.`);
export const listNotice = (list: { gap: boolean; fresh: boolean }, what: string) =>
  list.gap ? gapNotice(what) : !list.fresh && h("p.caution", {}, h("b", {}, "This list is unconfirmed. "), `The gateway could not hear from enough of the network, so ${what}.`);
export const hearsay = (text: string) => section("What it cannot check", soft(text));
