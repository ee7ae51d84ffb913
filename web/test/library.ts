// A real network with a small library in it, and a gateway in front of the real one that lies when it is told to.

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const letter = `Skerry Point, 14 March 1911

My dear Ada,

The tender came at last on Tuesday, with oil enough to see us through to June, and your letter, which I have now read so often that the folds are giving way. We had eleven nights of fog together, and the horn going for all of them.

I have begun to copy the log into a second book, which I keep in the oil store, for I cannot forget what the damp did to old Mr Harker's.

Your loving brother,
Tom
`;

export const hostileName = `<img src=x onerror=alert(1)> 100% #1?.txt`;

export async function openLibrary() {
  const dir = mkdtempSync(join(tmpdir(), "reading-room-"));
  const at = (...names: string[]) => join(dir, ...names);
  execFileSync("go", ["build", "-o", at("lanternpost"), "../cmd/lanternpost"]);
  const up = spawn(at("lanternpost"), ["up", "--dir", at("network"), "--peers", "7", "--stewards", "1", "--listen", "127.0.0.1:0"], { stdio: "ignore" });
  process.on("exit", () => up.kill());

  const write = (path: string, content: string | Uint8Array) => {
    mkdirSync(dirname(at(path)), { recursive: true });
    writeFileSync(at(path), content);
  };
  const ffmpeg = (args: string) => execFileSync("ffmpeg", ["-loglevel", "error", ...args.split(" ")], { cwd: at("papers") });
  const attack = `<script>localStorage.setItem("owned", "yes")</script>`;
  write("papers/Letters/1911 to Ada.txt", "A first draft.\n");
  write("papers/Letters/1912 à Émile.txt", "Cher Émile,\n");
  write(`papers/Letters/${hostileName}`, "<b>not bold</b>");
  write("papers/Exhibit.html", `<h1>An exhibit</h1>${attack}`);
  write("papers/Plan of the tower.svg", `<svg xmlns="http://www.w3.org/2000/svg" width="200" height="200"><path d="M80 20h40l20 170H60z"/>${attack}</svg>`);
  for (let i = 0; i < 2500; i++) write(`papers/Logbook/day ${String(i).padStart(4, "0")}.txt`, `Wind ${i % 12}.\n`);
  symlinkSync("Letters", at("papers/Correspondence"));
  ffmpeg("-f lavfi -i mandelbrot=s=1200x800 -frames:v 1 Lens.png");
  ffmpeg("-f lavfi -i sine=frequency=110:duration=5 Foghorn.wav");
  // The film lasts ten minutes and has its index at the end. No part of it repeats, so each chunk must be fetched.
  ffmpeg("-f lavfi -i testsrc2=s=640x360:r=4:d=600 -c:v libx264 -preset ultrafast -g 8 -b:v 400k Relief.mp4");

  for (let waited = 0; !existsSync(at("network/network.json")); waited++) {
    if (up.exitCode !== null || waited > 1200) throw new Error("the network did not come up");
    await sleep(100);
  }
  const network: { gateway: string; collection: string; home: string; genesis: string; nodes: { role: string; pid: number }[] } = JSON.parse(readFileSync(at("network/network.json"), "utf8"));
  const asOwner = { cwd: dir, env: { ...process.env, LANTERNPOST_HOME: network.home }, encoding: "utf8", stdio: "pipe" } as const;
  const run = (...args: string[]) => JSON.parse(execFileSync(at("lanternpost"), [...args, "--json"], asOwner));
  const start = (...args: string[]) => promisify(execFile)(at("lanternpost"), args, asOwner);
  const first: string = run("add", "papers", "skerry/papers", "--title", "The Skerry Point Lighthouse Papers", "--note", "As received from the family.").revision;
  write("papers/Letters/1911 to Ada.txt", letter);
  const second: string = run("add", "papers", "skerry/papers", "--note", "Letters, logbooks and recordings, 1908 to 1931. The letter to Ada is now transcribed in full.", "--receipt", "papers.receipt").revision;
  write("minutes/1920.txt", "The trustees met.\n");
  run("add", "minutes", "minutes", "--title", "Minutes of the Harbour Trust");

  const close = async () => {
    up.kill();
    await once(up, "exit");
    rmSync(dir, { recursive: true });
  };
  return { ...network, at, run, start, write, first, second, close };
}

export interface Reply {
  status: number;
  headers: Record<string, string>;
  body: Buffer;
}

/** A Conduct answers a request for a path, and may ask the honest gateway for that or any other. */
export type Conduct = (path: string, honest: (path: string) => Promise<Reply>) => Promise<Reply>;

export const honestly: Conduct = (path, honest) => honest(path);

export async function openProxy(gateway: string) {
  const honest = async (path: string): Promise<Reply> => {
    const reply = await fetch(gateway + path);
    const headers = Object.fromEntries([...reply.headers].filter(([name]) => !["content-length", "transfer-encoding"].includes(name)));
    return { status: reply.status, headers, body: Buffer.from(await reply.arrayBuffer()) };
  };
  const server = createServer(async (request, response) => {
    const anyone = { "access-control-allow-origin": "*", "access-control-allow-headers": "*" };
    if (request.method === "OPTIONS") return response.writeHead(204, anyone).end();
    // A conduct sees a path without the room's leave to answer with caveats, which is passed on.
    const path = request.url!.replace(/[?&]allow-unconfirmed$/, "");
    const asAsked = (other: string) => honest(path === request.url ? other : `${other}${other.includes("?") ? "&" : "?"}allow-unconfirmed`);
    const reply = await proxy.conduct(path, asAsked).catch(() => undefined);
    if (!reply) return response.destroy();
    proxy.sentBytes += reply.body.length;
    response.writeHead(reply.status, { ...anyone, ...reply.headers }).end(reply.body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const proxy = { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, conduct: honestly, sentBytes: 0, close: () => server.close().closeAllConnections() };
  return proxy;
}
