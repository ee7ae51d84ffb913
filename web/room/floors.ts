// A floor is the newest revision of a folder that this browser has seen proven. No gateway may pass off an older one as the newest.

import { type Proven, type Revision, below, formatRevision, hex, parseRevision } from "../verify/index.ts";
import { memory } from "./settings.ts";

export interface Floor {
  revision: Revision;
  proposalHash: string;
}

export function floorOf(collection: string, name: string): Floor | undefined {
  const [written = "", proposalHash] = memory.get(`floor ${collection} ${name}`)?.split(" ") ?? [];
  const revision = parseRevision(written);
  return revision && { revision, proposalHash };
}

export function raiseFloor(p: Proven) {
  const floor = floorOf(hex(p.collection), p.name);
  if (!floor || below(floor.revision, p.revision)) memory.set(`floor ${hex(p.collection)} ${p.name}`, `${formatRevision(p.revision)} ${hex(p.proposalHash)}`);
}

export const foldersSeen = (collection: string) => memory.after(`floor ${collection} `);
export const collectionsSeen = () => memory.after("floor ").map((key) => key.slice(0, 64));
