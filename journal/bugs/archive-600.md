# archive-600: `wget -c` joins two versions of a file behind a caching proxy

Status: a limit of [the threat model](../../docs/design.md#threat-model).

**Found by.** An independent test of the fixes to mirrors.

**How it showed.** An earlier run had left a part of a file, which then changed. Behind nginx with `proxy_cache`, `wget -c` added the rest of the new version, and exited with 0.

**Cause.** The cache takes the `Range` out, and `wget` skips as many bytes of the whole reply as it has. A new run has no cookie. With `--no-cookies`, or a proxy that drops cookies too, the same can happen within one run.

**Fix.** None. The gateway gets exactly the request of a plain `wget`, which must be served, so only a reply that `wget` itself treats differently could help. We tried 206 with a range from the first byte: plain `wget` takes it, and `wget -c` fails. But it also fails on a file that never changed, and HTTP forbids 206 where no range was asked for. The documented command has no `-c`.
That a plain `wget` must be served is our choice. To refuse it every address without `?revision` would end this for `wget`, and for no other client: `curl -C -` names no version either, and needs no cache to join two.

**Cost.** None so far.

**Test.** `TestWgetContinuesNoOtherVersionBehindACache` in `e2e/outside`, with `-long`.
