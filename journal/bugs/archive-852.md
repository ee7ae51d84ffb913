# archive-852: Stalled downloads of the largest chunks take a gateway past its bound on memory

Status: open.

**Found by.** An independent test of the gateway, in which 1,000 stalled downloads took 1,372 MiB where P85 allows 1,256.

**How it showed.** With `--cache-mib 16`, 1,000 stalled downloads of a file that is nearly all zeros, and so is cut into the largest chunks, took 1,192 MiB. After 25 s they took 1,083. With a file of random bytes they took 716.

**Cause.** Probably the collector's headroom, which is at least 40% of the live heap, and each connection's own buffers. A chunk of 1 MiB leaves no room in the bound for either. The heap was not profiled.

**Fix.** None was tried. Readers of the same chunk could share one copy, but that would not help readers of different ones. Less headroom would make the marked test pass, but 1,024 whole chunks fill the bound by themselves, and every busy gateway would collect more often.

**Cost.** None.

**Test.** `TestHeadroomKeepsAGatewayOfStalledDownloadsWithinItsBound` in `internal/base/headroom` is marked. It shows only what the collector is allowed, and measures no gateway. A test on real processes, with 300 readers of a file of 24 MiB, stayed within the bound in its one run. We did not find out why, and did not keep it.
