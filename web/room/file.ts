// One file: its preview and its download. Both are made from the bytes that were checked, and never from an address at the gateway.

import * as v from "../verify/index.ts";
import { tick } from "./account.ts";
import { type Child, fill, h, size, soft } from "./dom.ts";
import { download } from "./downloads.ts";
import type { Page } from "./page.ts";
import { stream } from "./stream.ts";
import { asText } from "./text.ts";

const types: Record<string, string> = {
  png: "image/png", jpg: "image/jpeg", jpeg: "image/jpeg", gif: "image/gif", webp: "image/webp", avif: "image/avif", bmp: "image/bmp", svg: "image/svg+xml",
  mp3: "audio/mpeg", m4a: "audio/mp4", aac: "audio/aac", wav: "audio/wav", flac: "audio/flac", ogg: "audio/ogg", oga: "audio/ogg", opus: "audio/ogg",
  mp4: "video/mp4", m4v: "video/mp4", mov: "video/mp4", webm: "video/webm", mkv: "video/webm", ogv: "video/ogg",
};

const extension = (name: string) => /\.(\w+)$/.exec(name)?.[1].toLowerCase() ?? "";
export const typeOf = (name: string) => (Object.hasOwn(types, extension(name)) ? types[extension(name)] : "");

/** unaskedBytes is the most that a preview fetches whole before the reader asks for it: about 15 s on a line of 10 Mbit/s. */
const unaskedBytes = 20_000_000;
/** textBytes is as much text as a browser lays out without a pause. */
const textBytes = 250_000;
/** chunksAhead is how many chunks are fetched at once. Browsers open six connections to a gateway. */
const chunksAhead = 5;

export class FileView {
  /** These two say how much has been checked: below the title, and in the account. */
  readonly verdict = h("span", {}, "Proof checked.");
  readonly checked = tick("The file’s name and hashes are part of that revision. Its bytes are checked as they are fetched.");
  readonly preview = h("div.preview");
  readonly actions: HTMLElement;
  private progress = h<HTMLProgressElement>("progress", { hidden: "", "aria-label": "Fetched and checked" });
  private all?: Promise<Blob>;

  constructor(private page: Page, private name: string, private file: v.Entry, private chunks: v.Chunks, ...otherActions: Child[]) {
    let running: Promise<unknown> | undefined;
    const click = () => (running ??= download(page, name, this.whole(), this.progress).finally(() => (running = undefined)));
    this.actions = h("p.actions", {}, h("button.primary", { click }, `Download (${size(file.size)})`), ...otherActions, this.progress);
  }

  /** whole fetches and checks all of the file, once. The browser keeps a large Blob on disk. */
  private whole = () => (this.all ??= this.fetchAll());

  private async fetchAll(): Promise<Blob> {
    const upcoming = this.file.content && new v.Lists(this.chunks).leaves(this.file.content);
    // A failure here is met again, and reported, when that chunk's turn comes.
    const fetchAhead = () => upcoming?.next().then((next) => next.value && this.chunks(next.value[0])).catch(() => {});
    for (let i = 1; i < chunksAhead; i++) fetchAhead();
    const parts = [];
    Object.assign(this.progress, { hidden: false, max: Number(this.file.size), value: 0 });
    for await (const bytes of v.readFile(this.chunks, this.file)) {
      fetchAhead();
      parts.push(new Blob([bytes as BlobPart]));
      this.progress.value += bytes.length;
    }
    this.progress.hidden = true;
    fill(this.verdict, "Every byte checked.");
    fill(this.checked, `All of this file (${size(this.file.size)}) is exactly what was saved in that revision.`);
    return new Blob(parts);
  }

  private async showText() {
    const cut = this.file.size > textBytes;
    const parts = [];
    if (cut) for await (const part of v.readFile(this.chunks, this.file, 0n, BigInt(textBytes))) parts.push(part);
    const bytes = cut ? v.concat(...parts) : new Uint8Array(await (await this.whole()).arrayBuffer());
    const text = bytes.length > 0 && asText(bytes, cut, ["txt", "text", "md", ""].includes(extension(this.name)));
    if (!text) return this.none(bytes.length ? "There is no preview for this kind of file." : "This file is empty.");
    fill(this.preview, ...text, cut && soft(`This is the first ${size(textBytes)}. Download the file for the rest.`));
    if (cut && !this.all) fill(this.verdict, "All that is shown was checked.");
  }

  private none = (why: string) => fill(this.preview, h("p.blank", {}, why));

  private async address(type: string): Promise<string> {
    const blob = new Blob([await this.whole()], { type });
    if (type === types.svg) {
      // Opened in a tab of its own, a drawing at a blob: address could run its scripts as this site. One at a data: address cannot.
      const reader = new FileReader();
      await new Promise((loaded) => ((reader.onload = loaded), reader.readAsDataURL(blob)));
      return reader.result as string;
    }
    const url = URL.createObjectURL(blob);
    this.page.signal.addEventListener("abort", () => URL.revokeObjectURL(url));
    return url;
  }

  private async firstPart(from: number, to: number): Promise<v.Bytes | void> {
    for await (const bytes of v.readFile(this.chunks, this.file, BigInt(from), BigInt(to))) return bytes;
  }

  async showPreview() {
    const type = typeOf(this.name);
    const kind = type.split("/")[0];
    if (!kind || this.file.size === 0n) return this.showText();
    const error = () => this.none("This browser cannot show this file. You can still download it.");
    const show = (src: string) =>
      fill(this.preview, kind === "image" ? h("img", { src, alt: this.name, error }) : h(kind, { src, controls: "", controlslist: "nodownload noremoteplayback", playsinline: "", preload: "metadata", "aria-label": this.name, error }));

    const read = (from: number, to: number) => this.firstPart(from, to).catch(this.page.fail);
    const streamed = kind !== "image" && this.file.size > v.maxChunkBytes && (await stream(Number(this.file.size), type, read, this.page.signal));
    if (streamed) {
      fill(this.verdict, "Checked as it plays.");
      fill(this.checked, "Each part of this file is compared with that revision before the player gets it.");
      return show(streamed);
    }
    if (this.file.size <= unaskedBytes) return show(await this.address(type));
    const fetchIt = () => this.address(type).then(show).catch(this.page.fail);
    fill(this.preview, h("div.blank", {}, h("p", {}, "All of this file must be fetched and checked before it can be shown here."), h("button", { click: fetchIt }, `Fetch and check ${size(this.file.size)}`)));
  }
}
