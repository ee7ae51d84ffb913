// The page's side of worker.ts.

import type { Bytes } from "../verify/index.ts";
import { settings } from "./settings.ts";
import type { RangeWanted } from "./worker.ts";

/** workerMilliseconds bounds the wait for the worker, whose script comes from a gateway that may have hung. */
const workerMilliseconds = 10_000;

/** controlled reports whether the worker now answers for this page. Browsers allow one only on HTTPS or localhost, and not for a file. */
async function controlled(): Promise<boolean> {
  try {
    const workers = navigator.serviceWorker;
    if (settings.standalone || !(await workers.register("worker.js"))) return false;
    if (workers.controller) return true;
    const changed = new Promise((resolve) => workers.addEventListener("controllerchange", resolve, { once: true }));
    (await workers.ready).active!.postMessage("claim");
    return !!(await changed);
  } catch {
    return false;
  }
}

/** stream returns an address at which a player gets what `read` returns, until the signal aborts. It returns nothing if the browser cannot do that. */
export async function stream(size: number, type: string, read: (from: number, to: number) => Promise<Bytes | void>, signal: AbortSignal): Promise<string | undefined> {
  const tooLate = new Promise((resolve) => setTimeout(resolve, workerMilliseconds));
  if (!(await Promise.race([controlled(), tooLate]))) return;
  const url = new URL(`checked/${crypto.randomUUID()}`, location.href).href;
  navigator.serviceWorker.onmessage = async ({ data, ports: [reply] }: MessageEvent<RangeWanted>) => {
    const bytes = data.url === url && data.from < size && !signal.aborted && (await read(data.from, Math.min(data.to, size)));
    reply.postMessage(bytes ? { bytes, size, type } : undefined);
  };
  return url;
}
