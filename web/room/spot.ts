// Where the reader was on each page, so that Back and Forward return there.

export interface Spot {
  scrolled: number;
  /** The address of the link that had the focus. */
  link?: string;
  filter?: string;
  /** How many rows of the list were shown. */
  rows?: number;
}

// By the time that a page hears of a new address, its own entry in the history can no longer be written. So the entries have ids.
const spots = new Map<number, Spot>();
history.scrollRestoration = "manual";

/** takeSpot returns the spot of the present entry in the history, and keeps it up to date when the signal aborts or the tab moves on. */
export function takeSpot(leaving: AbortSignal): Spot {
  const id: number = history.state?.id ?? Math.random();
  const spot: Spot = spots.get(id) ?? history.state?.spot ?? { scrolled: 0 };
  spots.set(id, spot);
  history.replaceState({ id }, "");
  const note = () => Object.assign(spot, { scrolled: scrollY, link: document.activeElement?.getAttribute("href") ?? undefined });
  leaving.addEventListener("abort", note);
  addEventListener("beforeunload", () => history.replaceState({ id, spot: note() }, ""), { signal: leaving });
  return spot;
}

/** returnTo scrolls to a spot, and again as the page fills in, until the reader does anything. */
export function returnTo({ scrolled, link }: Spot, main: HTMLElement, leaving: AbortSignal) {
  const go = () => {
    [...main.querySelectorAll("a")].find((a) => a.getAttribute("href") === link)?.focus({ preventScroll: true });
    scrollTo(0, scrolled);
  };
  go();
  if (!scrolled) return;
  const growth = new ResizeObserver(go);
  growth.observe(main);
  for (const event of ["wheel", "pointerdown", "keydown", "input"]) addEventListener(event, () => growth.disconnect(), { signal: leaving, passive: true });
  leaving.addEventListener("abort", () => growth.disconnect());
}
