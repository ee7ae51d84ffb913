# verdict-94: A liar could replace the words of a finding that one member had made, and set its count to zero

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A liar repeated an omission that one member reported, and a clash that one member had filed before it left. `findings` then gave "a false alarm" as the only detail of each, and a count of 0 for the clash.

**Cause.** Between two wordings with one peer each, the choice went by a date that the liar gave. And any peer's report replaced the ledger's words and count, unless the finding was confirmed.

**Fix.** A wording that f peers or fewer give is shown with the best of the others, and after the ledger's if the finding was filed. A filed finding counts at least once.
A liar can still add to a count, which is the sum of what each reporter says that it has seen, but it cannot take from it. No rule can prevent both: if two peers say 1 and 100, either may be the liar. Neither the verdict nor the order of the list depends on a count.

**Cost.** The details of some findings are longer.

**Test.** `TestAPeerCannotReplaceTheWordsOfALoneReporter` in `internal/protocol/client/survey`.
