// Showing a file as text. The checks vouch for its bytes, and not for the encoding in which they are read.

import type { Bytes } from "../verify/index.ts";
import { type Child, field, fill, h } from "./dom.ts";

const encodings: Record<string, string> = {
  "windows-1252": "Western European", "windows-1250": "Central European", "iso-8859-2": "Central European", "macintosh": "Western European",
  "windows-1251": "Cyrillic", "koi8-r": "Cyrillic", "ibm866": "Cyrillic", "windows-1253": "Greek", "windows-1254": "Turkish", "windows-1255": "Hebrew",
  "windows-1256": "Arabic", "windows-1257": "Baltic", "windows-1258": "Vietnamese", "windows-874": "Thai", "gb18030": "Chinese", "big5": "Chinese",
  "shift_jis": "Japanese", "euc-jp": "Japanese", "iso-2022-jp": "Japanese", "euc-kr": "Korean", "utf-8": "Unicode",
};

/** declared returns the encoding that a file names for itself, by a byte order mark or as HTML and XML do. */
function declared(bytes: Bytes): string | undefined {
  const marked = { "255,254": "utf-16le", "254,255": "utf-16be", "239,187": "utf-8" }[bytes.subarray(0, 2).join()];
  const start = new TextDecoder("latin1").decode(bytes.subarray(0, 1024)).replace(/<!--.*?(-->|$)/gs, "<!>");
  const named = /^\s*</.test(start) ? /(?:<meta\s[^>]*charset|<\?xml\s[^>]*encoding)\s*=\s*["']?([\w:.-]+)/i.exec(start)?.[1] : undefined;
  return marked ?? named?.replace(/^(utf-16|unicode|ucs-2).*/i, "utf-8"); // What can be read as ASCII is not UTF-16, whatever it says.
}

/** strictly returns nothing if the browser does not know the encoding, or the bytes are not valid in it. */
function strictly(bytes: Bytes, encoding: string, cut: boolean): string | undefined {
  try {
    return new TextDecoder(encoding, { fatal: true }).decode(bytes, { stream: cut });
  } catch {
    return undefined;
  }
}

/** withLineFeeds is needed because a browser breaks lines at nothing else, and shows a lone carriage return or a form feed as nothing at all. */
const withLineFeeds = (text: string) => text.replace(/\r\n?|[\v\f\x85\u2028\u2029]/g, "\n");

/** asText returns nothing for bytes that are not text. If they are only the start of a file, the last character may be `cut` short. */
export function asText(bytes: Bytes, cut: boolean, mayBeProse: boolean): Child[] | undefined {
  const named = declared(bytes);
  const read = strictly(bytes, named ?? "utf-8", cut);
  const shifts = !named && !!read && /\x1b\$[@B]/.test(read); // ISO-2022-JP is also valid UTF-8.
  const guess = shifts ? "iso-2022-jp" : read === undefined && "windows-1252";
  const loosely = (encoding: string) => new TextDecoder(encoding).decode(bytes, { stream: cut });
  const text = guess ? loosely(guess) : read!;
  if (/[\0-\x08\x0e-\x19]|^%PDF-/.test(text)) return;
  const pre = h(mayBeProse && !/\S {3,}\S|\t/.test(text) ? "pre.prose" : "pre", { dir: "auto" }, withLineFeeds(text));
  if (!guess) return [pre];
  const options = Object.entries(encodings).map(([value, script]) => h("option", { value }, `${script} (${value})`));
  const choice: HTMLSelectElement = h("select", { change: () => fill(pre, withLineFeeds(loosely(choice.value))) }, ...options);
  choice.value = guess;
  const caution = h("p", {}, h("b", {}, "The encoding is a guess. "), "The bytes are those that were saved, but they do not say how to read them, so letters may be shown wrongly.");
  return [h("div.caution", {}, caution, field("Read it as", choice)), pre];
}
