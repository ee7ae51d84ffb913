// Addresses within the reading room. They are all in the fragment, so that the same links work in a standalone page.
//
//   #/                                     the collections
//   #/receipt                              checking a receipt
//   #/COLLECTION                           its folders
//   #/COLLECTION/NAME/PATH                 a folder or a file in it, as it is now
//   #/COLLECTION/NAME/PATH?revision=R&manifest=HASH   the same in one revision, for good
//   #/COLLECTION/NAME/PATH?history         the folder's revisions

import { type Path, type Proven, type Revision, formatRevision, hex, parseRevision } from "../verify/index.ts";

export interface Place {
  collection: string;
  name?: string;
  path?: Path;
  revision?: Revision;
  /** How the manifest's hash begins. It keeps a link true even if a dishonest cohort signs two revisions with one number. */
  manifest?: string;
  history?: boolean;
}

export const escapePath = (path: Path) => path.replace(/[^\w.~/-]/g, (c) => "%" + c.charCodeAt(0).toString(16).toUpperCase().padStart(2, "0"));

export function linkTo(p: Place): string {
  const query = p.history ? "?history" : p.revision ? `?revision=${formatRevision(p.revision)}${p.manifest ? `&manifest=${p.manifest}` : ""}` : "";
  return "#/" + [p.collection, encodeURIComponent(p.name ?? ""), escapePath(p.path ?? "")].filter(Boolean).join("/") + query;
}

/** pinned is a place in the revision that a proof is for. Half of the hash is enough against anyone who looks for a second manifest with it. */
export const pinned = (p: Proven, path?: Path): Place => ({ collection: hex(p.collection), name: p.name, path, revision: p.revision, manifest: hex(p.content).slice(0, 32) });

export function parsePlace(fragment: string): Place | undefined {
  const match = /^#\/([0-9a-f]{64})(?:\/([^/?]*)(?:\/([^?]*?))?)?\/?(?:\?(.*))?$/i.exec(fragment);
  if (!match) return;
  const query = new URLSearchParams(match[4]);
  const revision = parseRevision(query.get("revision") ?? "");
  const manifest = query.get("manifest")?.toLowerCase();
  // A link that has lost its end, or gained a full stop from the sentence around it, must not be read as another.
  const mangled = (key: string) => ["revision", "manifest", "history"].some((known) => key !== known && (known.startsWith(key) || key.startsWith(known)));
  if (match[4] === "" || [...query.keys()].some(mangled) || (query.has("revision") && !revision)) return;
  if (manifest !== undefined && !(revision && /^[0-9a-f]{32,64}$/.test(manifest))) return;
  try {
    return {
      collection: match[1].toLowerCase(),
      name: decodeURIComponent(match[2] ?? ""),
      path: (match[3] ?? "").replace(/%([0-9a-f]{2})/gi, (_, byte) => String.fromCharCode(parseInt(byte, 16))),
      revision,
      manifest,
      history: query.has("history"),
    };
  } catch {
    return undefined; // The name is not UTF-8.
  }
}
