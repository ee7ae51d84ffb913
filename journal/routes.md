# Finding a cohort

**What ships.** Every peer holds the whole directory, checked against a hash that the stewards sign. A reader asks five near peers the way at once, and then asks the members for the charter and the block together.
Peers sign their own new addresses, and pass them on with no steward. [The design](../docs/design.md#finding-a-cohort) has the rules.
