# outside-131: The test of overheard reads could find its port taken

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestOverheardReadsCannotBeTurnedOnABystander` once failed before it had begun, with "bind: address already in use". This was a fault of the test, and not of the product.

**Cause.** It let the system choose a free TCP port, and then listened on the UDP port with the same number, which another process had.

**Fix.** It then takes another port. Its limits, workload and assertions are unchanged.

**Cost.** None.

**Test.** `TestAnEavesdropperPassesOverAPortThatIsTaken` in `e2e/outside`.
