# Showing repair without lying or loading the network

**What ships.** `status` estimates when repair will end only once most of the backlog is being worked on. Above 256 peers, the dashboard asks a fixed sample of cohorts, and it asks nobody unless somebody is looking.
Its pages are made on the server. What both say about the network's health is [one verdict](verdict.md).

The figures here are from `b1b6fac` or an earlier commit.

## When will repair end?

`status` could be hundreds of times out. On twelve local peers with 6,000 blocks, it said 515 to 894 s for a wiped peer that was whole within 7 s, and up to 6,133 s for a dead one that was replaced within 10 s (measured, one run).
It took the usual rate among all peers, which was the fading memory of a few missed writes, and applied it to seats on which nobody had started.

Now only peers that lack copies set the rate, each after five seconds of work, and there is no estimate until they account for most of the backlog. So a short repair gets none, which is the truth.
Asking twice and timing the fall would have needed no rates at all. But it doubles a survey of 40,000 peers, and is as wrong during the slow start.

## Whom does a dashboard ask?

`status` asks every peer, and pages through each steward's whole list of them. A dashboard on each of 40,000 peers doing that would make 1.6 billion calls a round (calculated).

So above 256 peers it asks the members of 36 evenly spaced cohorts, and scales up. It asks nobody unless [somebody is looking](verdict.md#no-old-verdicts).
The price is that the chart of the backlog has holes, and that trouble in a cohort outside the sample shows only in the ledger's own counts.

## Strangers' pages on the same origin

The gateway serves strangers' files from the dashboard's origin, so the policy `script-src 'self'` would trust them. The policy instead names one script, by its hash.
A test in Chromium hands a stored page the gateway's token, and then runs the same attack with the policy stripped, to see that it would have worked.
