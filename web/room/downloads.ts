// Downloads, which go on when their reader moves to another page of the room.

import { fill, h, save } from "./dom.ts";
import { Lie, Problem, distrustCache } from "./gateway.ts";
import type { Page } from "./page.ts";

const tray = h("section.downloads", { "aria-label": "Downloads" });
document.querySelector("main")!.before(tray);

/** download saves bytes once they have all been fetched and checked. It never ends without a word, unless the reader cancels it. */
export async function download(page: Page, name: string, bytes: Promise<Blob>, progress: HTMLElement) {
  const ended = new AbortController();
  const { signal } = ended;
  const dismiss = () => (page.stopFetching(), row.remove());
  const row = h("p.notice.actions", { role: "status" });
  const moveToTray = () => {
    fill(row, h("span", {}, "Still fetching and checking ", h("bdi", {}, name)), progress, h("button", { click: dismiss }, "Cancel"));
    tray.append(row);
  };
  page.keepFetchingUntil(signal);
  page.signal.addEventListener("abort", moveToTray, { signal });
  addEventListener("beforeunload", (event) => event.preventDefault(), { signal }); // The browser then asks before it closes the tab.
  try {
    save(name, await bytes);
    row.remove();
  } catch (error) {
    const lie = error instanceof Lie;
    if (lie) distrustCache();
    row.className = lie ? "caution alarm actions" : "caution actions";
    const text = h("span", {}, h("b", {}, lie && "Warning. ", h("bdi", {}, name), " was not downloaded. "), error instanceof Problem ? error.message : String(error));
    fill(row, text, h("button", { click: dismiss }, "Dismiss"));
    ended.abort();
    page.fail(error);
  }
  ended.abort();
}
