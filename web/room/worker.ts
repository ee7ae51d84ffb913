// The service worker that lets a player seek in a film of which every byte is checked. It fetches nothing and checks nothing:
// it hands each of the player's requests for a range to the page, and answers with what the page gives back.

declare const clients: { claim(): Promise<void>; get(id: string): Promise<{ postMessage: Worker["postMessage"] } | undefined> };
declare function skipWaiting(): void;

export interface RangeWanted {
  url: string;
  from: number;
  to: number;
}

export interface RangeGiven {
  bytes: Uint8Array<ArrayBuffer>;
  size: number;
  type: string;
}

async function answer(request: Request, clientID: string): Promise<Response> {
  const page = await clients.get(clientID);
  const range = /^bytes=(\d+)-(\d*)$/.exec(request.headers.get("Range") ?? "bytes=0-");
  // Only a player asks again after a part. Anything else, such as "Save video as", would keep that part as the whole.
  if (!page || !range || !["audio", "video"].includes(request.destination)) return Response.error();
  const wanted: RangeWanted = { url: request.url, from: +range[1], to: range[2] ? +range[2] + 1 : Infinity };
  const given = await new Promise<RangeGiven | undefined>((resolve) => {
    const channel = new MessageChannel();
    channel.port1.onmessage = (message) => resolve(message.data);
    page.postMessage(wanted, [channel.port2]);
  });
  if (!given) return Response.error();
  // The answer is at most one chunk. A player that wanted more asks again.
  const headers = { "Content-Type": given.type, "Content-Length": `${given.bytes.length}`, "Content-Range": `bytes ${wanted.from}-${wanted.from + given.bytes.length - 1}/${given.size}` };
  return new Response(given.bytes, { status: 206, headers });
}

addEventListener("install", () => skipWaiting());
addEventListener("message", () => clients.claim());
addEventListener("fetch", (event: any) => {
  if (event.request.url.startsWith(new URL("checked/", location.href).href)) event.respondWith(answer(event.request, event.clientId));
});
