# archive-81: Deleting a folder did not always say that its files stay readable

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading the code beside archive-80. `delete` and `prune` left out their warning if the list of folders took over two seconds to read, was unconfirmed, or had a gap.

**Cause.** The list was read under a short timer of its own, and every failure counted as "this was never a folder".

**Fix.** The list is read within the command's timeout, and again if it is unconfirmed. If it gives no certain answer, the command says so. The timer was there so that a cohort which the command does not need could not hold it up, so the list is now read last, after the result is printed, and never changes the exit code.

**Cost.** While a cohort that holds a part of the list is out of reach, `delete` and `prune` print their result at once but may not exit until their timeout.

**Test.** `TestANameIsNotSaidNeverToHaveBeenAddedOnAnUnconfirmedList` in `archive`.
