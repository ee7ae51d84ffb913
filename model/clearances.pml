/* A guarded put races an add. The put asks for a clearance up to some revision, and then signs any revisions up to that.
 * The folder is proposed at any revision, and either proposal may reach any member at any time or never.
 * A member that has voted for the folder still has it, as a pending proposal or a proof. That handovers keep to this is proposals.pml's part.
 */
#define REVISIONS 4
#include "cohort.h"

#ifndef GRANTS
#define GRANTS T /* that the put waits for */
#endif
#ifndef SHOWS
#define SHOWS 1 /* a member that has voted for the folder grants no clearance */
#endif
#ifndef HOLDS
#define HOLDS 1 /* one that has granted a clearance votes for no folder below it */
#endif
#ifndef STAYS
#define STAYS 1 /* the put signs nothing above its clearance */
#endif

byte folder, reach;           /* revisions */
byte voters, granters;        /* sets of honest members */
byte highest[HONEST], proposed; /* that each has voted for, and that the put has signed */

/* No block that the put has signed lies above a folder that can be proven. */
#define spared (SIZE(voters) + F < T || proposed <= folder)

active proctype race() {
	byte m, bid;
	pick(folder, 1, REVISIONS);
	pick(reach, 1, REVISIONS);
	do
	:: atomic {
		pick(m, 0, HONEST-1);
		if
		:: !SHOWS || !(voters >> m & 1) ->
			granters = granters | 1 << m; printf("member %d grants a clearance up to %d\n", m, reach)
		:: folder > highest[m] && !(HOLDS && granters >> m & 1 && reach > folder) ->
			voters = voters | 1 << m; highest[m] = folder; printf("member %d votes for the folder at %d\n", m, folder)
		:: proposed > highest[m] ->
			highest[m] = proposed; printf("member %d votes for the block at %d\n", m, proposed)
		:: SIZE(granters) + F >= GRANTS ->
			pick(bid, 1, (STAYS -> reach : REVISIONS));
			when(bid > proposed, proposed = bid; printf("the writer signs the block at %d\n", bid))
		:: else
		fi;
		m = 0; bid = 0;
		assert(CHECK)
	}
	od
}
