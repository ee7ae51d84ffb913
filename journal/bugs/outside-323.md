# outside-323: A copy of `up`'s folder wrote to the original network

Status: fixed.

**Found by.** An independent test of everyday use. Listed as `field/1`.

**How it showed.** A copy that was started beside its original said that it was ready. Its `put` and `prune` changed the original, and its stewards signed an epoch twice.

**Cause.** `up` moved off the ports that were taken, but the copy kept its keys, and the old addresses in its routes and its ledger.

**Fix.** `up` claims the network's id for the whole machine, and exits with 2 if another folder has it. Before it moves a node off a port it also asks whether that node's key answers there, which finds nodes that were started by hand or by `df229703`.

**Cost.** Two copies can run at once only on separate machines or in separate network namespaces. A port that another program has taken can delay the start by three seconds.

**Test.** `TestACopyOfAFolderDoesNotRunBesideItsOriginal` in `localnet`.
