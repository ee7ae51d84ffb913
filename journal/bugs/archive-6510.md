# archive-6510: A copied cancel showed in a standby what the first network had erased

Status: fixed.

**Found by.** A test of the fixes to `import`, on real processes. `73da3cd6` has it too.

**How it showed.** A secret was pruned, imported into a standby, and erased in the first network. The copy of a later cancel of another order then made it readable in the standby, with exit code 0.

**Cause.** A cancel ends all earlier orders. In the first network the prune had been carried out by then, and in the standby it had not. Only objects were guarded against that.

**Fix.** The copy of any cancel hides what the old network has erased, by a void order.

**Test.** `TestACancelBringsNothingBackInAStandbyThatTheOldNetworkHasErased` in `client`.
