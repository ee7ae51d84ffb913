# transport-1: A stranger's reports set a peer's speed and its capacity

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Eleven packets to each member stopped a cohort's reads for ten minutes, and the ledger then had its peers at a capacity of 43,200 bytes.

**Cause.** The shaper took five reports from anybody for the speed of the line, kept that for ten minutes, and the peer made its capacity from it.

**Fix.** Peers and stewards ping a few admitted nodes while they send. A report of a queue counts only if those pings have met one in the last second, and it is forgotten after eight. It cannot take the rate far below what the node has itself sent without a queue, nor below 0.75 Mbit/s, and a clear line lifts the limit again. The capacity goes by the node's own figures alone. To count one report for each account would not have been enough, since addresses are cheap.

**Cost.** A node sends thirty short pings a second while it is busy, and eight a minute otherwise. A peer learns its capacity only while its line is full for seconds on end. A node whose pings nobody answers still goes by reports, within the floor and the eight seconds.

**Test.** `TestAStrangersReportsDoNotStopReads` and `TestAStrangersReportsDoNotSetAPeersCapacity` in `e2e`; `TestFalseReportsCountForNothingOrAreSoonForgotten` and `TestASoundedLineIsNeitherFloodedNorThrottledWhateverAStrangerSays` in `internal/flow`.
