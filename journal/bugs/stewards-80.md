# stewards-80: One lying steward could make attempts at a handover fail by spoiling signatures

Status: fixed. It is what [stewards-61](stewards-61.md) and [stewards-70](stewards-70.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, one steward of four gave the true seat, but with no signatures on an earlier term's charter. Whenever it answered last, the member took that charter, which a handover refuses. Attempts come further and further apart, and a liar can often arrange to be last.

**Cause.** Seats are compared without their signatures, since honest stewards may have gathered different ones. The last reply's were then kept, and those of earlier terms were not checked until it was too late to take another's.

**Fix.** Each charter is taken with signatures that verify, from whichever of the agreeing stewards has them. One of those is honest. No seat is refused that was taken before.

**Cost.** A member also checks those earlier charters that its handover would have passed over, 64 at most.

**Test.** `TestOneStewardCannotSpoilTheSignaturesOfASeat` in `internal/protocol/peer/membership`.
