# Making a fresh read's revision last

**What ships.** A read is fresh only if, beyond t heads that show nothing newer, its revision lasts. That is so if t members of the open term say that they keep it, or one shows its [certificate](certificates.md).
A member keeps a revision if it has synced the proof, and has either the bytes or no newer revision. A head says so of the revision that it names. If too few do, the reader publishes the proof to the others, and then asks the rest for a certificate. If that fails, the read is unconfirmed.

## The problem

A writer can die, or hold its proof back, when few members have that proof. [reads-742](bugs/reads-742.md) was that a fresh read returned such a revision and the next did not.
When [superseded proposals began to expire](expiry.md), the model showed worse: liars show the proof to a reader, the block is written again, and every honest member drops the bytes of what was read.

## Options

| option | variant in the model | result |
|---|---|---|
| Hand the proof on, and be fresh whatever comes of that | `reads-as-today` | `7748687b` did this. With expiry it loses `read_kept`, and it never had `steady`. |
| Let nothing expire | `today` | It keeps the bytes, and reads still go back. It needs `inherit`, with its bugs. Not built again. |
| t members have the proof, and more than f the bytes | `chosen` | It holds, and was built twice. One silent member and two full ones make every read of a saved block unconfirmed, which breaks P19. |
| t members have the proof, whenever they got it | `settled-by-bare-proofs` | A member drops the bytes of a superseded proposal, is then given its proof, and counts. |
| The same, and the read must end within the ten minutes of expiry | | Our first guess. The model found the same fault in 12 steps: a member that dropped the bytes before the read began counts too. |
| f+1 members keep it | `settled-by-f+1` | Reads go back. |
| t members keep it, in whichever term | `settled-across-terms` | A handover misses the proof. So a member looks at its term after the sync, as for an acknowledgement. |
| **t members of one open term keep it, or a certificate** | `shipped` | Chosen. `steady` and `read_kept` hold with all the other properties, and no clock is needed. |

The search of `shipped` is whole for 3 of 4 with two revisions and revocation (117,666 states), with three revisions and none (991,252), and for 5 of 7 with two and none (366,565).
The simulator's judge holds every fresh read to the earlier ones, and looks into the members for any quorum that would miss one.

## Decisions

- **A head does not wait for a sync.** It says `Unsynced`, and only a reader who needs that member asks for one. The store remembers in its cache of newest revisions that a proof is synced, so a query needs the index no more often than before, but for the first after each write.
- **Those who keep the revision are asked last.** A read that crosses a write needs only the others, and there is no certificate yet. The rest are asked once the others have failed or are late.
- **A newer revision that turns up meanwhile is left to read-repair.** Otherwise a read of a busy block might never end.
- **An overloaded cohort is not spared,** as it was before, since its reads would then be unconfirmed whenever they cross a write.

## Cost

A read that crosses no write sends nothing more. One that does takes a round trip and a sync more, as in `7748687b`, and now also when the members have the proof and have yet to sync it. Its effect on latency was not measured for this form. [The first form](expiry.md#rule-5-lost-and-came-back) raised the p99 of small reads by up to 42% in a model of `world`.

## What is left

- An unconfirmed read, a read by number and a listing of names can show a revision that does not last. The first two hand its proof on without waiting, and one honest member that has the proof stops its expiry.
  If it expires all the same, no promise breaks. P4, P12 and P30 are about saved revisions. It expires only beneath a newer proof, whose bytes an honest member has (`readable` in the model), so a reader whose floor it raised is not stranded (P2). A later read of it by number is refused if it is that reader's floor, and is otherwise absent once t members have no proof of it, as it was when nothing expired (P29).
- If a writer dies before its certificate leaves, the members make one within seconds, which takes t that hold the bytes. Until then, one silent member and two that can store nothing leave reads of that block unconfirmed.
