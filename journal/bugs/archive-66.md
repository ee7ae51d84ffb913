# archive-66: The JSON of `ls` and `where` gave two files one name

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Two files whose names differed only in a byte that is not UTF-8, as in Latin-1, had the same `path`, and that was the name of neither. So a script could not restore one of them, or tell which was lost.

**Cause.** The encoder of JSON replaces such bytes in silence.

**Fix.** A field that has such a name comes again with `_base64` after its own name, with the exact bytes. The gateway's JSON has only names of blocks and titles, which must be UTF-8. Its pages and the reading room link to the exact bytes.

**Cost.** None. The fields that were there are unchanged, so a script must look for the new ones.

**Test.** `TestTheJSONTellsApartNamesThatAreNotUTF8` in `e2e/outside`.
