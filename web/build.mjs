// Builds the bundle that the Go program embeds. With --check, it only says whether the committed bundle is that one.

import { readFileSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";

const maxGzippedBytes = 50_000;

const { outputFiles } = buildSync({
  entryPoints: { room: "room/main.ts", worker: "room/worker.ts", style: "room/style.css" },
  outdir: "../internal/app/room/bundle",
  banner: { js: "/* Generated from web/ by `npm run build`. DO NOT EDIT. */", css: "/* Generated from web/ by `npm run build`. DO NOT EDIT. */" },
  bundle: true,
  minify: true,
  target: ["es2022", "safari16", "firefox115"],
  write: false,
});

let gzipped = 0;
for (const { path, contents } of outputFiles) {
  gzipped += gzipSync(contents).length;
  // The flag --check shows that the committed bundle is what its source builds. The gain was not measured. It is off because
  // nothing is then written. Give it in tests. No journal entry covers it.
  if (!process.argv.includes("--check")) writeFileSync(path, contents);
  else if (!readFileSync(path).equals(contents)) throw new Error(`${path} is not what its source builds: run "npm run build" in web/`);
}
console.log(`The verifier and the reading room are ${gzipped} bytes gzipped.`);
if (gzipped > maxGzippedBytes) throw new Error(`the bundle is over ${maxGzippedBytes} bytes`);
