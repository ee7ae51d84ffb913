# archive-769: After a write-off, `If-Match: *` and lists of tags still got 503

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A `PUT` with one tag was saved, and one with a star or a list was refused until the block was written in another way. That broke P32.

**Cause.** The gateway judged those headers by a strict read, which any gap refuses.

**Fix.** It goes by what is left once the cohort confirms that.

**Cost.** One more read in a gap.

**Test.** `TestAStarIsJudgedByWhatIsLeftOnceAGapIsWrittenOff` in `gateway`.
