# admitted-13: A few of a gateway's writes can fail on a machine that is far short of processors

Status: open. It came back in one run of six, and we have neither traced it nor shown that it is no bug.

**How it showed.** Two of about 1,200 writes through gateways on slow lines failed with "too few members could take part", while 35 clients and the network shared three cores of a busy machine. We ran that test six more times on three cores, and five runs passed. In the sixth, the machine's load rose to about ten times its 32 cores, and four writes failed within ten seconds, all on lines of 50 Mbit/s. Two were told "busy" and two "too few members". Each was reported as refused or as of unknown outcome, and none as saved.

**Cause.** Not traced. The peers' queues were shedding requests, so those writes may have gone ten seconds without progress, after which a call is meant to fail. Peers that are merely slow do not bring it about: all 400 writes of a gateway were saved while the peers were paused for nine tenths of the time (one run), or by turns for 49 fiftieths (two runs). One run with ten busy loops on each of its four cores passed too.

**Fix.** None.

**Cost.** None.

**Test.** `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo` in `e2e/outside`, with `-long`. That form is marked, though it mostly passes; we found no test that fails more often. The mark excuses any failure of that form, not only a gateway's. Without `-long` it is not marked.

**Meanwhile.** On a machine with far more work than it can do, a few of a gateway's writes may be refused or end with an unknown outcome; put those again.
