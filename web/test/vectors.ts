// The specification's vector files. The tests run in web/.

import { readFileSync } from "node:fs";
import { Invalid, checked, chunkID } from "../verify/index.ts";

export const proofVectors = JSON.parse(readFileSync("../proof/testdata/vectors.json", "utf8"));
export const folderVectors = JSON.parse(readFileSync("../archive/testdata/vectors.json", "utf8"));

export const base64 = (written?: string) => new Uint8Array(Buffer.from(written ?? "", "base64"));

export const vectorChunks = (byID?: Record<string, string>) =>
  checked((blob) => {
    if (byID?.[chunkID(blob)] === undefined) throw new Invalid("a chunk is missing");
    return base64(byID[chunkID(blob)]);
  });

export async function collect<T>(items: AsyncIterable<T>): Promise<T[]> {
  const all = [];
  for await (const item of items) all.push(item);
  return all;
}
