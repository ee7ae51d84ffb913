// Building elements, and putting values into words. Text from the network is only ever added as text, never as markup.

import { type Bytes, type Path, pathBytes } from "../verify/index.ts";

export type Child = Node | string | false | undefined;

/** h makes an element. The tag may carry classes, as in "p.soft". Attributes that are functions are listeners. */
export function h<E extends HTMLElement = HTMLElement>(tag: string, attributes: Record<string, string | ((event: Event) => void)> = {}, ...children: Child[]): E {
  const [name, ...classes] = tag.split(".");
  const element = document.createElement(name) as E;
  if (classes.length) element.classList.add(...classes);
  for (const [key, value] of Object.entries(attributes)) {
    if (typeof value === "string") element.setAttribute(key, value);
    else element.addEventListener(key, value);
  }
  fill(element, ...children);
  return element;
}

export const fill = (element: Element, ...children: Child[]) => element.replaceChildren(...children.filter((c): c is Node | string => !!c));
export const p = (...children: Child[]) => h("p", {}, ...children);
export const soft = (...children: Child[]) => h("p.soft", {}, ...children);
export const link = (href: string, ...children: Child[]) => h("a", { href }, ...children);
export const field = (label: string, input: HTMLElement) => h("label", {}, h("span", {}, label), input);
export const facts = (pairs: Record<string, Child>) => h("dl", {}, ...Object.entries(pairs).map(([term, value]) => value && h("div", {}, h("dt", {}, term), h("dd", {}, value))));

/** legible replaces the characters with which one name could be made to look like another. */
export const legible = (name: string) => name.replace(/[\0-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]/g, "\ufffd");
export const readable = (path: Path) => legible(new TextDecoder("utf-8", { ignoreBOM: true }).decode(pathBytes(path)));

export const counted = (n: number | bigint, noun: string) => `${n.toLocaleString("en-GB")} ${noun}${Number(n) === 1 ? "" : "s"}`;

export function size(bytes: number | bigint): string {
  const power = Math.floor(Math.log10(Number(bytes) * 1.0005) / 3);
  if (power < 1) return counted(bytes, "byte");
  return `${(Number(bytes) / 1000 ** power).toLocaleString("en-GB", { maximumSignificantDigits: 3 })}\u00a0${" kMGTPE"[power]}B`;
}

function format(milliseconds: bigint, options: Intl.DateTimeFormatOptions): string {
  const date = new Date(Number(milliseconds));
  return isNaN(+date) ? "an impossible date" : date.toLocaleString("en-GB", { day: "numeric", month: "long", year: "numeric", ...options });
}

export const day = (milliseconds: bigint) => format(milliseconds, {});
export const shortDay = (milliseconds: bigint) => format(milliseconds, { month: "short" });
export const moment = (milliseconds: bigint) => format(milliseconds, { hour: "2-digit", minute: "2-digit", second: "2-digit", timeZoneName: "short" });

/** save hands bytes to the browser as a download. Their type keeps them from ever being opened as a page of this site. */
export function save(name: string, bytes: Blob | Bytes) {
  const href = URL.createObjectURL(new Blob([bytes as BlobPart], { type: "application/octet-stream" }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000); // No event says when the browser has taken them.
}
