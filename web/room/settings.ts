// What `lanternpost` wrote into this page, and what the browser remembers between visits.

import { hex, parseGenesis } from "../verify/index.ts";

interface Settings {
  /** The text of the genesis file, which is all that this page trusts. */
  genesis: string;
  /** The collections to offer on the first page. */
  shelf: { id: string; title: string }[] | null;
  /** Whether this is a file that the reader keeps, and not a page that a gateway has just served. */
  standalone: boolean;
  /** Where such a file looks first. */
  gateway: string;
}

export const settings: Settings = JSON.parse(document.getElementById("settings")!.textContent!);
export const genesis = parseGenesis(settings.genesis);

const prefix = `lanternpost ${hex(genesis.network)} `;
const thisVisit = new Map<string, string>();

/** memory is the browser's local storage for this network. If that is refused or full, it lasts only as long as the page. */
export const memory = {
  lasting: true,

  get(key: string): string | undefined {
    try {
      return thisVisit.get(key) ?? localStorage.getItem(prefix + key) ?? undefined;
    } catch {
      return undefined;
    }
  },

  set(key: string, value: string) {
    try {
      localStorage.setItem(prefix + key, value);
      thisVisit.delete(key);
    } catch {
      thisVisit.set(key, value);
      memory.lasting = false;
    }
  },

  /** after returns the rest of each key that begins with `start`. */
  after(start: string): string[] {
    const keys = [...thisVisit.keys()].map((key) => prefix + key);
    try {
      keys.push(...Object.keys(localStorage));
    } catch {
      memory.lasting = false;
    }
    return keys.filter((key) => key.startsWith(prefix + start)).map((key) => key.slice((prefix + start).length));
  },
};

/** A reader's choice of a gateway holds only for the copies that were made with the same one, since a newer copy may name another for a reason. */
export const gatewayKey = `gateway ${settings.gateway}`.trim();

/** gatewayURL has no slash at its end. It is empty until the reader of a standalone page has chosen a gateway. */
export const gatewayURL = () => (settings.standalone ? (memory.get(gatewayKey) ?? settings.gateway) : new URL("..", location.href).href).replace(/\/+$/, "");

export const collectionTitle = (id: string) => settings.shelf?.find((c) => c.id === id)?.title || `Collection ${id.slice(0, 8)}`;
