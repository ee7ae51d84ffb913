# The gateway: one question for each file, shared among readers

**What ships.** For a file in a folder, a gateway asks the manifest's cohort for its heads, and nobody anything else that it has asked before. Readers of one folder share that question, but only if it began after they came.
Chunks and small files are cached by hash. It serves HTTPS, answers pages on other sites, tells caches what they may keep, and limits what one address can hold. The code is [`app/gateway`](../internal/app/gateway).

## The problem

The gateway asked seven members about every listing and chunk on the way to a file, one after another, even when it had them all. A cached file took 310 ms at a round trip of 50 ms.
It had no TLS, and one stranger could hold all its connections.

## Staying fresh

Chunks never change, so only the manifest is in question.

| option | against it |
|---|---|
| Trust the manifest for a second | A reader could miss a revision that was saved before it asked. |
| A query for each request | Seven datagrams cost several times what the HTTP request does. |
| Join the query that is under way | It may have begun before a write that the reader knows of. |
| Start the next query when the last one ends | Under load a reader waits for up to two round trips. |
| **Start one at most every 2 ms, for all who have come since** | A reader of a busy folder waits that much longer. |

Only the last was built. A folder's name may have slashes, so the gateway has to rule out each shorter name. It remembers how many it needed, and asks about them together.

These are measured through a line of 50 Mbit/s and 50 ms between the gateway and twelve peers, in one run.

| | time |
|---|---|
| a cached file | 53 ms |
| an uncached file five folders deep: manifest, page and pack | 161 to 178 ms as a rule |
| the same in a new gateway, which has yet to meet the cohorts | 347 ms for its very first request, and 212 to 275 for the next few |
| 1 KB from the middle of a 200 MB file | 208 and 293 ms, and 516 the first time; one chunk is fetched, of half a MiB on average |

A reader of a large file has up to 16 chunks fetched ahead, never beyond its range. It starts with one, because with all 16 on the line the first took 1.5 s.

## Cost

The target was half of nginx's requests for each CPU-second. **It is met for 512 KB and missed for 4 KB.** We ran `wrk` against nginx 1.22 (one worker, `sendfile`, no log) and the gateway in turn, each on one core,
with 64 and with 256 connections. The machine was busy with other work, so each figure is a ratio to the nginx run just before it, and we give the whole range.

| | 4 KB | 512 KB |
|---|---|---|
| nginx, in thousands of requests for each CPU-second | 59 to 87 | 4.0 to 6.7 |
| net/http alone, with two headers and 3,800 bytes | 0.9 to 1.1 | |
| a cache of whole files, and shared queries | 0.22 to 0.24 | 1.1 to 1.7 |
| **and a small reply in one write, where net/http would use two** | **0.26 to 0.40** | **0.8 to 0.9**, with `wrk` on the same core |
| and queries 4 ms apart, with headers written by hand (`e2f69c4`) | 0.34 to 0.51 | |

Counting the peers' processors too takes about a sixth off ours. In a profile, the write is 22% of a request, the fourteen headers about as much, and the shared queries over 10%.
A request that waits also makes net/http watch its connection. Writing headers behind its back did not reach the target reliably, so we took that out. What is left to try is an HTTP server of our own,
which we do not want on a public address for the sake of this figure.

## On a public address

Chunks that are fetched ahead wait in the cache, so a reader who stops reading holds one chunk and no more. The limits count connections, so it speaks only HTTP/1.1.
A request for several ranges gets the whole file, since it could otherwise make the gateway fetch a file many times over.

One public address may have 64 of the 1,024 connections. Private addresses have no limit, since they may be a proxy's. Sixteen addresses can still take them all, so a full gateway closes those that are idle or stalled,
and a newcomer waits about 10 s at worst. A flood of new connections from many addresses needs a CDN in front. A stranger can also make it keep a floor, 64 bytes of disk, for every block that exists.

A file's time says nothing about which revision is newer, so `If-Modified-Since` is ignored, and caches go by the `ETag`.

## Stored pages

Stored pages get `Content-Security-Policy: sandbox`, without `allow-scripts`. Allowing scripts in their own origin would keep more old sites working, but would let a stranger's page send requests from the reader's machine.
A folder's `index.html` does not replace its listing, or `wget -r` could not find the other files. `wget` saves each listing under that very name, so [`rclone`](mirrors.md) is the better of the two for a tree that has one.

Go's tables call all text UTF-8, and the header outranks a page's own declaration, so a Latin-1 page was shown wrongly. To name no charset at all would spoil every plain text in UTF-8 instead.
So the gateway names UTF-8 only for a file that it has read whole, that is valid UTF-8, and that declares nothing itself. For text of over 1 MiB the browser decides.
