# verdict-61: One member can hold up `where` again for each block of a folder

Status: open. It costs time, and the answer is true. Two fixes were built and given up, and two more were only weighed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In made-up time, a member sent each true answer just before it would have been called too slow. A thousand blocks, asked about in turn, took 8.6 hours where they had taken 10 s. They took 11.9 hours if it also spoke of a later term, and was slow to show it.

**Cause.** [verdict-9](verdict-9.md) stops asking a member that overruns its 31 s, but each block gives it those anew, and 12 s to show a later term. With a shorter `--timeout` it never overruns, and costs one timeout for each block.
Chunks are checked 128 at a time, so each costs up to a third of a second. But the list of a large file's chunks is read before the search goes on, so each such file costs the whole wait. Since [verdict-91](verdict-91.md), so does each chunk that only one or two members hold, or say that they hold.
So one member that claims lost chunks, and takes 24 s to send nothing, adds about seven hours for a thousand of them. With `--timeout` it makes `where` fail instead, as [verdict-90](verdict-90.md) says. To stop asking such a member would list files as lost whose one holder has stalled once.
Since [verdict-103](verdict-103.md) a member that ends its wait by saying that it is busy is asked once more, so it can double that.
Two such members have held up the search for one block for 126 s in made-up time, since each answer begins the wait again and a copy that stalls is asked for once more.

**Fix.** None yet. The one that was built gave each member 31 s of lateness for the whole search. An answer was late by what it took, after the others', beyond 3 s and the time that a third of 1 Mbit/s needs for its size. Waits that overlapped counted once.
That passed the marked test, and a search through 40 compressed files on real processes, with one member on an otherwise idle uplink of 1 Mbit/s. But in made-up time it dropped an honest member whose answers each queue for 8.4 s, which is what that line needs to send one mebibyte to another reader.
The member was shown as a holder of 6 blocks of 100, and called too slow for the rest. The asker cannot tell such a member from one that waits on purpose, so this would trade lost time for a wrong answer. It also left a liar 3 s for each block, and its 12 s to show a later term.
The second is the growing budget of [the work that was set aside](../set-aside.md): 12 s, as long again as the others have taken, and 32 ms for each answer. Its budget for queries was brought over, and tried on 100 blocks in turn, in made-up time, with six members that answer at once:

| the seventh holds every block, and answers after | now: counted, and time | with the budget |
|---|---|---|
| 0.3 s | 100 in 30 s | 39 in 13 s |
| 1 s | 100 in 100 s | 11 in 12 s |
| 8.4 s | 100 in 14 min | 1 in 14 s |
| 30 s | 100 in 50 min | 0 in 14 s |

So files would be listed as short of copies because one honest member is far away, which is worse than the wait. It was not kept.
The most promising is to get lists by an ordinary read, and check their holders in the background. Every block would then cost a third of a second at most. But 128 checks that each fetch seven copies could crowd a slow line, and checks of proofs alone would show less than today's. That needs trials on shaped lines.

**Cost.** None.

**Test.** `TestOneMemberCannotHoldUpWhereAgainForEachBlock` in `internal/protocol/client/survey` is marked.

**Meanwhile.** A member that answers slowly on purpose can make `where` take about 40 s, and two such members about two minutes, for one block, for each large file of a folder, and for each chunk that only one or two members hold or claim to hold, which can add up to hours; `--timeout 5s` cuts that to about 5 s, but it can then fail, and on a slow line it also leaves out honest members.
