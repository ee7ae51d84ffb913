# The work that was set aside

**What ships.** None of its features or speed work. It is kept in `e7d87ff6`, whose parent is `df229703`, and is joined to the history by a merge that takes nothing from it.
Its own commits, among them `9e5e5842`, were lost. That one commit is the last state of its tree, so the commits that its journal names cannot be looked up.

## Why

CI refused it twice, and independent tests had meanwhile found about a hundred bugs in `df229703`. Those come first.
It changes about 890 files, with new read and write paths, and to ship it would have put all of that under every fix.

## What it holds

| kind | what |
|---|---|
| features | an S3 gateway; `check`, `gc`, `usage`, `export`, `import`, `diff`, `find` and `cat`; retention and a recovery key; `Watch`; seats by capacity; packages; guides for each role |
| speed | a reader that takes pieces from whoever is quickest; whole copies from writers with room; new caches; parity in datagrams; stores of 20 TB; stewards for 100,000 peers |
| redesigns | a label for each folder in place of one list; `move` with a journal; a handover without `inherit`; release by chances in place of a clock |

## What was measured

These are its own figures, which we have not repeated. Its `docs/performance.md` and `docs/scale.md` have the methods.

- Among 60 peers, in the worse of two runs, the p99 of small and large reads was 207 and 311 ms in `town`, 291 and 3,244 in `home`, and 455 and 1,081 in `world`. Only small reads in `home` met their target.
- More writes failed in `town` than before, and repair was still late in `home` and `world`.
- A run of 4,000 peers passed. Runs of 20,000 and 40,000 failed.
- Its last run of CI failed one test, `TestOrdersWaitAndSpaceComesBack`.

## Its fixes for bugs that `df229703` has too

| bug | here |
|---|---|
| [reads-400](bugs/reads-400.md), [reads-401](bugs/reads-401.md), [transport-400](bugs/transport-400.md), [transport-230](bugs/transport-230.md), [outside-170](bugs/outside-170.md), [writes-63](bugs/writes-63.md), [writes-71](bugs/writes-71.md), [store-100](bugs/store-100.md), [store-113](bugs/store-113.md) | Brought over, each with its test, which fails on `df229703`. |
| [repair-94](bugs/repair-94.md), [transport-181](bugs/transport-181.md), a part of [transport-100](bugs/transport-100.md) | Open. Their fixes are parts of the redesigns. |
| [verdict-61](bugs/verdict-61.md) | Open. Its fix was tried here, and leaves out honest members that are far away. |
| A store stops at about 16 TiB, and scrubs a terabyte in 11 months. A steward drops heartbeats beyond 32,768. A raise takes effect at its epoch even if it then costs a quorum. `--home=~/peer` makes a folder named `~`. | Leads. That work reports and mends them, and we have not yet shown them here. |

## How to bring it back

Git takes it for merged, so `git merge` brings nothing. Use `git cherry-pick -n e7d87ff6` for all of it, or `git diff df229703 e7d87ff6 -- PATH | git apply -3` for a part.
It changed level 5 and the messages in place, as though `df229703` had not been released. Those changes need a level of their own: see [upgrading](../docs/upgrading.md).
