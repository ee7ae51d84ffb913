# reads-6: Members who had slept through their replacement could vouch for a move

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Five members were switched off, and their cohort went on with a gap. The stewards were lost, and the five were started again. The move heard them first, and reported neither the gap nor that the later term's members had not been asked.

**Cause.** The move counted on t members of a term having closed it. That is not so for a term that was given up as lost, and a search stops at the word of f+1.

**Fix.** Before it lists anything, the move hears out every member of each cohort that it has found, and the members of another cohort or the seeds. It follows their charters and their directories to any later term. A term of which none of those has heard cannot be found.

**Cost.** About 28 more small requests for each cohort, and one more timeout if any peer is silent.

**Test.** `TestASalvageDoesNotStopAtMembersWhoSleptThroughTheirReplacement` in `internal/protocol/client/survey`.
