# verdict-16: A slow steward held up `status`, stewards that were down were blamed on the caller, and a gap looked good

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With one steward down, another that always had one more page held `status` for 25 minutes. A call that needed only the stewards said that nobody answered. The page of a block with a gap had a green headline.

**Cause.** Each page had a timeout and the whole list had none. The probe asked no peer. The page did not look at the gap.

**Fix.** Once an honest steward has finished a list, or all that are left could be liars, they get twice as long as it has taken. The probe also asks four seeds. The page looks at the gap first, and at whether the revision is confirmed.

**Cost.** None.

**Test.** `TestOneSlowStewardCannotHoldUpStatus` and `TestStewardsThatAreDownAreNotBlamedOnTheCallersLine` in `internal/protocol/client/survey`, and `TestABlockWithAGapIsNotShownAsGood` in `internal/app/dashboard`.
