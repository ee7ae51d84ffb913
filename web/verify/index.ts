// A second verifier for Lanternpost, written from docs/spec alone. It opens no socket and reads no clock.

export { type Blob, type Chunks, Lists, checked, chunkID, maxChunkBytes } from "./blob.ts";
export { type Bytes, Invalid, concat, equal, hex, must, signed, unhex, utf8 } from "./codec.ts";
export * from "./entry.ts";
export { isManifest, parseManifest } from "./folder.ts";
export { type Genesis, parseGenesis } from "./genesis.ts";
export * from "./proof.ts";
export * from "./receipt.ts";
