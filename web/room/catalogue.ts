// The list with a filter that several views use.

import { counted, field, fill, h } from "./dom.ts";
import type { Spot } from "./spot.ts";

/** These have no decomposition in Unicode, and are typed so on a keyboard that lacks them. */
const plain: Record<string, string> = { ł: "l", ø: "o", đ: "d", ð: "d", ħ: "h", ı: "i", ŧ: "t", ß: "ss", æ: "ae", œ: "oe", þ: "th", ς: "σ" };
const fold = (text: string) =>
  text.normalize("NFKD").toLowerCase().replace(/\p{M}/gu, "").replace(/[‘’ʼ`]/g, "'").replace(/[“”„«»]/g, '"').replace(/\p{Pd}/gu, "-").replace(/\P{ASCII}/gu, (c) => plain[c] ?? c);
/** With this, "page 2" comes before "Page 10", and "Émile" among the Es. */
const collator = new Intl.Collator(undefined, { numeric: true });

export interface Item {
  /** What the filter looks in. */
  name: string;
  /** What it looks in instead if it has a slash. */
  path?: string;
  /** What the list is sorted by, if that is not the path or the name. */
  order?: string;
  /** Whether it comes before those that are not so marked. */
  first?: boolean;
  make: () => HTMLElement;
}

interface Options {
  /** What holds the rows, if that is more than their parent. */
  container?: HTMLElement;
  /** Such a list keeps the order in which its items were added, and has no filter. */
  asAdded?: boolean;
  /** Where the filter and the number of rows are remembered. */
  spot?: Spot;
  /** What the filter has looked at, where a reader could think otherwise. */
  scope?: string;
}

type Kept = Item & { row?: HTMLElement };
const keep = (item: Item): Kept => ({ ...item, name: fold(item.name), path: item.path && fold(item.path), order: item.order ?? item.path ?? item.name });

/** maxDeeperItems bounds the memory of a search, at some hundreds of bytes each. */
const maxDeeperItems = 500_000;
/** drawEveryMilliseconds spaces the drawings of a list that is still being searched. */
const drawEveryMilliseconds = 300;

/** A Catalogue shows items some at a time, sorted by name and with a filter. It makes each row only when it is first shown. */
export class Catalogue {
  private items: Kept[] = [];
  private deeper: Kept[] = [];
  private startSearch?: () => void;
  private searching = false;
  private spot: Spot;
  private filter = h<HTMLInputElement>("input", { type: "search", autocomplete: "off", spellcheck: "false", input: () => this.refilter() });
  private count = h("p.soft", { role: "status" });
  private more = h("button", { click: () => this.showMore() }, "Show more");
  readonly element: HTMLElement;
  /** Whether more items are on their way. */
  loading = false;

  constructor(private noun: string, private step: number, private rows: HTMLElement, private options: Options = {}) {
    this.spot = options.spot ?? { scrolled: 0 };
    this.filter.value = this.spot.filter ?? "";
    this.element = h("div.catalogue", {}, h("div.tools", {}, !options.asAdded && field("Filter by name", this.filter), this.count), options.container ?? rows, this.more);
  }

  add = (item: Item) => this.items.push(keep(item));

  /** alsoSearch gives the items in the folders below, which only the filter shows. They are not asked for until it is used. */
  alsoSearch(items: AsyncIterable<Item>, fail: (error: unknown) => void) {
    this.startSearch = () => void this.search(items).catch(fail);
  }

  private async search(items: AsyncIterable<Item>) {
    [this.startSearch, this.searching] = [undefined, true];
    let drawn = performance.now();
    for await (const item of items) {
      if (this.deeper.push(keep(item)) === maxDeeperItems) break;
      if (performance.now() - drawn < drawEveryMilliseconds) continue;
      this.draw();
      await new Promise((turn) => setTimeout(turn));
      drawn = performance.now();
    }
    this.searching = false;
    this.draw();
  }

  private refilter() {
    Object.assign(this.spot, { filter: this.filter.value, rows: this.step });
    this.draw();
  }

  private showMore() {
    const shown = this.rows.children.length;
    this.spot.rows = shown + this.step;
    this.draw();
    this.rows.children[shown]?.querySelector("a")?.focus();
  }

  draw() {
    const wanted = fold(this.filter.value.trim());
    if (wanted) this.startSearch?.();
    const among = wanted ? this.items.concat(this.deeper) : this.items;
    const words = wanted.split(/\s+/);
    const found = among.filter((item) => words.every((word) => ((wanted.includes("/") && item.path) || item.name).includes(word)));
    if (!this.options.asAdded) found.sort((a, b) => +!!b.first - +!!a.first || collator.compare(a.order!, b.order!));
    const rows = found.slice(0, this.spot.rows ?? this.step).map((item) => (item.row ??= item.make()));
    // Rows that stay where they are must not be moved, or one of them would lose the keyboard's focus.
    if ([...this.rows.children].every((row, i) => row === rows[i])) this.rows.append(...rows.slice(this.rows.children.length));
    else fill(this.rows, ...rows);
    const scope =
      this.loading || (wanted && this.searching) ? " so far…"
      : !wanted ? ""
      : this.deeper.length === maxDeeperItems ? ". There may be more: open a folder to search the rest of it."
      : this.deeper.length ? ", here and in the folders below"
      : (this.options.scope ?? "");
    this.count.textContent = (wanted ? `${found.length.toLocaleString("en-GB")} of ` : "") + counted(among.length, this.noun) + scope;
    this.more.hidden = found.length <= rows.length;
    (this.options.container ?? this.rows).hidden = found.length === 0;
  }
}
