# archive-194: The reading room took a long history for a lie

Status: fixed.

**Found by.** A trial of the client's side, on the real programs.

**How it showed.** With 18,000 revisions, "All revisions" warned that this was not what was saved.

**Cause.** The page reads at most 32 MiB of a list, and took a longer one for a lie, though no rule bounds a list.

**Fix.** It shows the revisions that fit, which are the newest, and says that there are more. A list of folders of that length is refused without blame.

**Cost.** The page does not list revisions beyond about the newest 11,000. Links to them work, and `log` lists them.

**Test.** "a list that is too long for the page is no lie" in `web/test/room.test.ts`.
