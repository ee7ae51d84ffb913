# verdict-61: One member can hold up `where` again for each block of a folder

Status: open. It costs time, and the answer is true. Three fixes were weighed, and none was built.

**How it showed.** In made-up time, a member sent each true answer just before it would have been called too slow. A thousand blocks, asked about in turn, took 8.6 hours where they had taken 10 s. They took 11.9 hours if it also spoke of a later term, and was slow to show it.

**Cause.** [verdict-9](verdict-9.md) stops asking a member that overruns its 31 s, but each block gives it those anew, and 12 s to show a later term. With a shorter `--timeout` it never overruns, and costs one timeout for each block.
Chunks are checked 128 at a time, so each costs up to a third of a second. But the list of a large file's chunks is read before the search goes on, so each such file costs the whole wait.

**Fix.** None yet. A wait that goes by the size of the proof could call an honest member too slow, since the search's own reads of compressed chunks share the line with its answers. So could an allowance for the whole search, unless it counted those chunks, and then it would leave a liar about as much.
The most promising is to get lists by an ordinary read, and check their holders in the background. Every block would then cost a third of a second at most. But 128 checks that each fetch seven copies could crowd a slow line, and checks of proofs alone would show less than today's. That needs trials on shaped lines.

**Cost.** None.

**Test.** `TestOneMemberCannotHoldUpWhereAgainForEachBlock` in `internal/protocol/survey` is marked.

**Meanwhile.** A member that answers slowly on purpose can make `where` take about 40 s for each large file of a folder; `--timeout 5s` cuts that to about 5 s, but on a slow line it also leaves out honest members.
