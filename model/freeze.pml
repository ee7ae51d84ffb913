/* How an owner freezes a collection and thaws it, with no stewards. See ../journal/freezing.md.
 *
 * Each revision is one write that has its proof, which may reach any member at any time. A member acknowledges it unless it is frozen.
 * The owner signs serials, of which the odd ones freeze. Anything that it has signed may reach any member at any time, or never.
 * A move reads the serials, signs a freeze, and then has members list what they have, one after another. It may stop anywhere.
 */

#include "cohort.h"

#ifndef SERIALS
#define SERIALS 4 /* the highest that is signed; at most 8 */
#endif

/* The rules. Each switch is there to plant a bug. */
#ifndef LISTS
#define LISTS T /* members that must show the freeze with their lists */
#endif
#ifndef SOURCES
#define SOURCES T /* members that a handover merges */
#endif
#ifndef CARRIES
#define CARRIES 1 /* a handover carries the highest serial */
#endif
#ifndef ACKS_STOP
#define ACKS_STOP 1 /* a frozen member does not acknowledge, even what it has voted for */
#endif
#ifndef SIGNS_ANEW
#define SIGNS_ANEW 1 /* a move signs a freeze of its own, even if it finds one */
#endif
#ifndef THAWS_FIRM
#define THAWS_FIRM 1 /* a thaw is signed only over a freeze that t members have */
#endif

#define FROZEN(serial) ((serial) % 2 == 1)

byte serial[HONEST]; /* the highest that each member has */
byte has[HONEST];    /* the revisions that it has */
byte acked[HONEST];  /* those that it has acknowledged in this term */
byte saved;          /* the revisions that t members of one term have acknowledged */
byte made;           /* the serials that have been signed */

byte mine;    /* the serial of the move that is under way, or zero */
byte listers; /* the members of this term that have shown it with their lists */
byte listed;  /* what those had */
bool moved;   /* a move has exited with 0, and the owner has signed no thaw since */
byte carried; /* what that move listed */

byte m, r, top, fresh_serial[HONEST], fresh_has[HONEST];

#define whole (!moved || (saved & ~carried) == 0)

/* hear picks the honest members among so many that answer, and finds their highest serial and all their revisions. */
inline hear(needed) {
	pick(heard, 0, UPTO(HONEST));
	when(SIZE(heard) + F < (needed), heard = UPTO(HONEST));
	top = 0; r = 0;
	d_step {
		each(j, 0, HONEST-1)
			when(HEARD(j), r = r | has[j]; when(serial[j] > top, top = serial[j]))
		next(j);
		heard = 0
	}
}

inline stop_move() { mine = 0; listers = 0; listed = 0 }

active proctype world() {
	do
	:: atomic {
		if
		:: pick(m, 0, HONEST-1); pick(r, 1, REVISIONS);
			has[m] = has[m] | BIT(r);
			when(!FROZEN(serial[m]) || !ACKS_STOP, acked[m] = acked[m] | BIT(r)); skip;
			d_step { count(HAS(acked[j], r)); when(n + F >= T, saved = saved | BIT(r)) }
			printf("member %d is sent the proof of revision %d\n", m, r)

		:: pick(m, 0, HONEST-1); pick(r, 1, SERIALS);
			when(HAS(made, r) && r > serial[m], serial[m] = r; printf("member %d is sent the serial %d\n", m, r))

		/* Liars could show more than the honest have. That only raises the serial, as it would if a member were sent it first. */
		:: hear(T); stop_move();
			mine = (FROZEN(top) && !SIGNS_ANEW -> top : (top + 1) | 1);
			if
			:: mine <= SERIALS -> made = made | BIT(mine); printf("the writer begins a move with the serial %d\n", mine)
			:: else -> mine = 0
			fi

		:: mine > 0 -> pick(m, 0, HONEST-1);
			when(FROZEN(serial[m]) && serial[m] >= mine, listers = listers | BIT(m + 1); listed = listed | has[m]; printf("member %d lists\n", m))

		:: mine > 0 && SIZE(listers) + F >= LISTS ->
			moved = true; carried = listed; stop_move();
			printf("the writer ends the move\n")

		:: pick(r, 1, SERIALS - 1); skip;
			d_step { count(FROZEN(serial[j]) && serial[j] >= r) }
			when(FROZEN(r) && HAS(made, r) && (n + F >= T || !THAWS_FIRM),
				made = made | BIT(r + 1); moved = false; carried = 0; stop_move(); printf("the writer signs the thaw %d\n", r + 1))

		/* Every member of the next term is new, which is the worst case. Lists of the old term no longer count. */
		:: each(m, 0, HONEST-1)
				hear(SOURCES);
				fresh_serial[m] = (CARRIES -> top : 0); fresh_has[m] = r
			next(m);
			skip;
			d_step {
				each(j, 0, HONEST-1)
					serial[j] = fresh_serial[j]; has[j] = fresh_has[j]; acked[j] = 0; fresh_serial[j] = 0; fresh_has[j] = 0
				next(j);
				listers = 0; listed = 0
			}
			printf("a term begins\n")
		fi;
		m = 0; r = 0; top = 0;
		assert(CHECK)
	}
	od
}
