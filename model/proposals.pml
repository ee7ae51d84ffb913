/* One certificate: t votes are a proof. The switches choose when a pending proposal may go, and what a handover carries.
 * Their defaults are the rules of 7df0df12, and the variant "shipped" has those of docs/design.md. README.md says what is checked, and what is left out.
 */
#include "cohort.h"

/* CARRY is what a handover takes of the pending proposals above the newest proof. */
#define NOTHING 0
#define TOP     1 /* the highest */
#define ALL     2
#define EITHER  3 /* each member does one or the other, as in an upgrade */
#define NAMES   4 /* all, but a source need not deliver their bytes */
#ifndef CARRY
#define CARRY TOP
#endif

#ifndef INHERIT
#define INHERIT 1
#endif

/* DROP is when a seated member may drop a pending proposal. */
#define NEVER          0
#define UNDER_PROOF    1 /* it has the proof of a later revision */
#define UNDER_PROPOSAL 2 /* it has that, or a later proposal */
#define ANY_TIME       3
#ifndef DROP
#define DROP NEVER
#endif
#ifndef DROP_ASKS
#define DROP_ASKS 1 /* t members must first say that they have no proof of it */
#endif
#ifndef DROP_WAITS
#define DROP_WAITS 0 /* it waits until the proposal's writer no longer goes by who lacks it, which here is the next term */
#endif

/* REVOKED is what becomes of a revoked writer's pending proposals. */
#define NOBODY    0 /* no writer is revoked */
#define WITNESSED 1
#define TRUSTED   2
#define IGNORED   3
#ifndef REVOKED
#define REVOKED WITNESSED
#endif

#ifndef NAMED_BY
#define NAMED_BY 0 /* how many members must have the proof of the very revision that a fresh read returns */
#endif
#ifndef SETTLES
#define SETTLES 0 /* a read hears the members one by one, and a certificate will do in their place */
#endif

#ifndef REVOKE_LISTS
#define REVOKE_LISTS 0 /* revoke has the members list their unfinished writes, and the property "barred" judges that */
#endif

/* These are for planting bugs. */
#ifndef LISTERS
#define LISTERS T
#endif
#ifndef LISTS_PROOFS
#define LISTS_PROOFS 1 /* a member lists its newest proof beside its pending proposals */
#endif
#ifndef FINISHES_CARRIED
#define FINISHES_CARRIED 1 /* revoke also finishes other writers' proposals of earlier terms */
#endif
#ifndef SETTLED_BY
#define SETTLED_BY T /* revoke leaves a proposal alone if so many show a proof that is as new */
#endif
#ifndef KEEPS_BARE
#define KEEPS_BARE 0 /* a member says that it keeps a superseded revision, though it has only the proof */
#endif
#ifndef SAID_IN_TERM
#define SAID_IN_TERM 1 /* a read counts only what the members of one term have said */
#endif
#ifndef VOTES
#define VOTES T
#endif
#ifndef ACKS
#define ACKS T
#endif
#ifndef HEADS
#define HEADS T
#endif
#ifndef PROMISES
#define PROMISES T
#endif
#ifndef SOURCES
#define SOURCES T
#endif
#ifndef LACKERS
#define LACKERS T
#endif
#ifndef WITNESSES
#define WITNESSES (F + 1)
#endif
#ifndef LACK_WILL_DO
#define LACK_WILL_DO 0 /* a handover leaves an earlier term's proposal if more than f lack it, though they have a higher one */
#endif
#ifndef KEEPS_PROMISES
#define KEEPS_PROMISES 1
#endif

typedef Member {
	byte has;       /* proposals, whether pending or proven */
	byte proofs;
	byte bare;      /* those of has whose bytes it lacks, which takes CARRY=NAMES */
	byte unvouched; /* it is no witness for this revision, or any below */
	byte voted;     /* what it has voted for in this term, and is still short of votes */
	byte said;      /* what it may have told some reader in this term that it keeps */
}

/* During a handover, the second half has the members of the old term. */
Member m[2*HONEST];
#define OLD(j) m[HONEST + (j)]
#define ME     m[i]

#define NEWEST(x)  HIGHEST(x.proofs)
#define PENDING(x) (x.has & ~UPTO(NEWEST(x)))
#define BYTES(x)   (x.has & ~x.bare)

byte ready = HONEST; /* how many members have taken over */
byte oldFirst;       /* the lowest revision of the old term, during a handover */
byte revoked;        /* proposals whose writers are revoked */

/* No member knows these. */
byte proven;   /* t votes exist, so the proof may be shown at any time, or never */
byte saved;    /* t acknowledgements of one term exist */
byte returned; /* a fresh read may have returned it */
byte forged;   /* no honest member had it when its writer was revoked */
bit  spoiled;  /* a member has dropped the bytes of a saved revision */

/* The choices of one step. */
byte i, r;
byte lie, lieProof; /* the proposals that the liars list, and the proof that they show */
bit  stays, lowestFirst, onlyTop;

hidden byte list[N], mute[N], shown, tops, listed, listers, witnesses, doubtful, cleared, top, held, copies, swap;
hidden byte conditional, fresh, steady, survives, read_kept, readable, whole, spares, unforged, no_effect, unstalled, barred;
hidden byte newest[N], asNew, finishes;

#define DOUBTED(r) (REVOKED == WITNESSED && HAS(revoked, r))

#define KEY(x)      (x.has | x.proofs << 4 | x.bare << 8 | x.unvouched << 12 | x.voted << 16 | x.said << 20)
#define SWAP(field) swap = m[j].field; m[j].field = m[j+1].field; m[j+1].field = swap

/* settle ends a step. Liars sign everything, so a proof, a save or a read counts from the first moment at which it could exist. */
inline settle() {
	if
	:: ready == HONEST ->
		each(s, 1, REVISIONS)
			count(HAS(m[j].voted, s));
			when(n + F >= VOTES && n > 0, proven = proven | BIT(s));
			count(HAS(BYTES(m[j]) & m[j].proofs, s));
			copies = n;
			when(copies + F >= ACKS, saved = saved | BIT(s));
			if
			:: NAMED_BY == 0 -> count(NEWEST(m[j]) <= s); n = (n + F >= HEADS)
			:: SETTLES ->
				each(j, 0, HONEST-1)
					when(HAS(m[j].proofs, s) && (HAS(BYTES(m[j]), s) || NEWEST(m[j]) == s || KEEPS_BARE), m[j].said = m[j].said | BIT(s))
				next(j);
				count(HAS(m[j].said, s)); n = (n + F >= NAMED_BY || HAS(saved, s))
			:: else          -> count(HAS(m[j].proofs, s)); n = (n + F >= NAMED_BY && copies > 0) /* more than f say that they hold it */
			fi;
			when(n && HAS(proven, s), returned = returned | BIT(s))
		next(s);
		each(j, 0, HONEST-1) m[j].voted = m[j].voted & ~proven; m[j].said = m[j].said & ~returned next(j)
	:: else
	fi;
	each(k, 1, SORTED * (ready-1))
		each(j, 0, ready-2)
			when(KEY(m[j]) > KEY(m[j+1]), SWAP(has); SWAP(proofs); SWAP(bare); SWAP(unvouched); SWAP(voted); SWAP(said))
		next(j)
	next(k);
	i = 0; r = 0; heard = 0; lie = 0; lieProof = 0; stays = 0; lowestFirst = 0; onlyTop = 0
}

/* hear collects what the members in heard say. Their state begins at m[base]. */
inline hear(base) {
	shown = 0; tops = 0; listed = 0;
	each(j, 0, N-1)
		list[j] = 0; mute[j] = 0;
		if
		:: HEARD(j) && j < HONEST ->
			list[j] = PENDING(m[base+j]); mute[j] = m[base+j].unvouched; shown = shown | m[base+j].proofs
		:: HEARD(j) && j >= HONEST ->
			list[j] = lie; when(lieProof > 0, shown = shown | BIT(lieProof))
		:: else
		fi;
		when(REVOKED == IGNORED, list[j] = list[j] & ~revoked);
		when(list[j] != 0, tops = tops | BIT(HIGHEST(list[j])));
		listed = listed | list[j]
	next(j)
}

/* weigh is Holders and Witnesses of package witness. */
inline weigh(rev) {
	listers = 0; witnesses = 0;
	each(j, 0, N-1)
		when(HAS(list[j], rev), listers++; witnesses = witnesses + (rev > mute[j]))
	next(j)
}

/* noHigher sets n to the number of members who have been heard, and list nothing above a revision. */
inline noHigher(rev) {
	n = 0;
	each(j, 0, N-1) n = n + (HEARD(j) && HIGHEST(list[j]) <= rev) next(j)
}

/* clear is Cleared of package witness, for what is above top. */
inline clear(termFirst) {
	noHigher(top);
	doubtful = 0;
	each(s, top+1, REVISIONS)
		weigh(s);
		when((s >= termFirst -> SIZE(heard) - listers < LACKERS : n <= F), doubtful = doubtful | BIT(s))
	next(s);
	cleared = 0;
	each(j, 0, N-1) cleared = cleared + (HEARD(j) && (list[j] & doubtful) == 0) next(j)
}

/* believe raises top to the highest of the members' highest proposals that is beyond doubt. */
inline believe() {
	each(s, top+1, REVISIONS)
		weigh(s);
		when(HAS(tops, s) && (!DOUBTED(s) || witnesses >= WITNESSES), top = s)
	next(s)
}

inline carryUnvouched(rev) {
	ME.has = ME.has | BIT(rev);
	when(rev > ME.unvouched, ME.unvouched = rev)
}

/* carryTop is cohort/merge.go and cohort/revoked.go. What is in doubt is carried unvouched, until the rest can be passed over. */
inline carryTop() {
	k = HIGHEST(ME.has | ME.proofs);
	top = k;
	believe();
	when(top > k, ME.has = ME.has | BIT(top));
	do
	:: clear(oldFirst);
		if
		:: cleared >= SOURCES -> break
		:: else ->
			top++;
			do
			:: !HAS(tops, top) || !lowestFirst && top < HIGHEST(tops) -> top++
			:: else -> break
			od;
			carryUnvouched(top)
		fi
	od;
	skip
}

/* carryAll judges each proposal above the newest proof by itself. */
inline carryAll() {
	each(s, NEWEST(ME)+1, REVISIONS)
		weigh(s);
		noHigher(s-1);
		when(LACK_WILL_DO, n = SIZE(heard) - listers);
		if
		:: HAS(listed & ~ME.has, s) ->
			if
			:: !DOUBTED(s) || witnesses >= WITNESSES ->
				ME.has = ME.has | BIT(s);
				when(CARRY == NAMES && !HAS(held, s), ME.bare = ME.bare | BIT(s))
			:: else ->
				when((s >= oldFirst -> SIZE(heard) - listers < LACKERS : n <= F), carryUnvouched(s))
			fi
		:: else
		fi
	next(s)
}

/* inherit is repair/inherit.go at its best: it hears every old member, and finishes before anything else happens. */
inline inherit() {
	each(s, 1, HIGHEST(ME.has | ME.proofs))
		count(HAS(OLD(j).has, s));
		if
		:: !HAS(ME.has, s) && n + F * HAS(lie, s) > F ->
			ME.has = ME.has | BIT(s);
			when(DOUBTED(s) && s > NEWEST(ME), carryUnvouched(s))
		:: else
		fi
	next(s)
}

inline takeOver() {
	printf("member %d takes over (stays %d, only the highest %d) from the set %d; liars list the set %d and show proof %d\n",
	       i, stays, CARRY == TOP || onlyTop, heard, lie, lieProof);
	when(stays, ME.has = OLD(i).has; ME.proofs = OLD(i).proofs; ME.bare = OLD(i).bare; ME.unvouched = OLD(i).unvouched);
	hear(HONEST);

	/* The bytes of a proof follow by repair, from a source that has them or from any former holder. */
	held = 0; copies = 0;
	each(j, 0, HONEST-1)
		when(HEARD(j), held = held | BYTES(OLD(j)));
		copies = copies | BYTES(OLD(j)) & OLD(j).proofs
	next(j);
	ME.proofs = ME.proofs | shown;
	ME.has = ME.has | ME.proofs & (held | copies);

	if
	:: CARRY == NOTHING
	:: CARRY == TOP || onlyTop -> carryTop()
	:: else -> carryAll()
	fi;
	when(INHERIT, inherit());

	ready++;
	if
	:: ready == HONEST ->
		oldFirst = 0;
		each(j, 0, HONEST-1) OLD(j).has = 0; OLD(j).proofs = 0; OLD(j).bare = 0; OLD(j).unvouched = 0 next(j)
	:: else
	fi
}

/* reserve is quorum/conditional.go: a rival reserves a revision above all the others, and goes by top.
 * It writes on top if that is a proof, and otherwise finishes it. Either way nothing above top may ever be proven. */
inline reserve() {
	hear(0);
	top = HIGHEST(shown);
	believe();
	clear(first);
	if
	:: cleared >= PROMISES ->
		when(unforged && top > 0 && HAS(forged, top), unforged = false; printf("a rival finishes %d, which is forged\n", top));
		each(s, top+1, REVISIONS)
			/* Members who have made no promise may yet vote. */
			count(HAS(m[j].voted, s) || !(HEARD(j) && KEEPS_PROMISES) && s > HIGHEST(m[j].has | m[j].proofs) && !HAS(revoked, s));
			if
			:: conditional && (HAS(proven, s) || s >= first && n + F >= VOTES) ->
				conditional = false;
				printf("a rival hears the set %d, goes by %d, and passes over %d, which has a proof or can get one\n", heard, top, s)
			:: else
			fi
		next(s)
	:: else
	fi;
	if
	:: heard == UPTO(HONEST) && (cleared < PROMISES || top > HIGHEST(shown) && !HAS(held, top)) -> unstalled = false
	:: else
	fi
}

/* census is catalogue/unsettled.go: revoke hears the members in heard, and decides whether to finish the block's writes.
 * To finish them is a reservation, which "conditional" covers. If it does not, no proof of a revoked writer may come up later.
 * A list of names has no proofs, so the liars may name any revision as their newest. */
inline census() {
	each(j, 0, N-1)
		if
		:: j < HONEST -> list[j] = PENDING(m[j]); newest[j] = NEWEST(m[j])
		:: else       -> list[j] = lie;           newest[j] = lieProof
		fi
	next(j);
	finishes = false;
	each(s, 1, REVISIONS)
		asNew = 0; n = 0; listed = false;
		each(j, 0, N-1)
			if
			:: HEARD(j) ->
				asNew = asNew + (newest[j] >= s);
				n = n + (newest[j] < s && !HAS(list[j], s));
				listed = listed || HAS(list[j], s) && (HAS(revoked, s) || s < first && FINISHES_CARRIED) || LISTS_PROOFS && newest[j] == s
			:: else
			fi
		next(j);
		when(listed && asNew < SETTLED_BY && n < LACKERS, finishes = true)
	next(s);
	each(s, 1, REVISIONS)
		count(NEWEST(m[j]) < s);
		if
		:: barred && !finishes && HAS(proven & revoked, s) && n + F >= HEADS ->
			barred = false;
			printf("the writer of %d is taken for stopped by the set %d, though it has a proof that a fresh read can miss\n", s, heard)
		:: else
		fi
	next(s)
}

/* judge works out every property, for every read and every reservation that could be made now. */
inline judge() {
	held = 0; copies = 0; shown = 0;
	each(j, 0, HONEST-1)
		held = held | BYTES(m[j]); copies = copies | BYTES(m[j]) & m[j].proofs; shown = shown | m[j].proofs
	next(j);
	survives  = (saved & ~copies) == 0;
	read_kept = (returned & ~held) == 0;
	whole     = (proven & ~held) == 0;
	readable  = (proven & ~held & ~(UPTO(HIGHEST(shown)) >> 1)) == 0;
	spares    = !spoiled;
	count(NEWEST(m[j]) < HIGHEST(saved));    fresh  = n + F < HEADS;
	count(NEWEST(m[j]) < HIGHEST(returned)); steady = n + F < HEADS;
	no_effect = true;
	each(s, first, REVISIONS)
		count(!HAS(m[j].has | m[j].proofs, s));
		when(HAS(proven, s) && n + F >= T, no_effect = false)
	next(s);

	conditional = true; unforged = true; unstalled = true; barred = true;
	each(heard, 1, UPTO(N))
		each(lie, 0, (SIZE(heard) >= PROMISES && heard > UPTO(HONEST) -> UPTO(REVISIONS) : 0))
			each(lieProof, 0, REVISIONS)
				when(SIZE(heard) >= PROMISES && (lieProof == 0 || HAS(proven, lieProof)), reserve())
			next(lieProof)
		next(lie);
		if
		:: REVOKE_LISTS && SIZE(heard) >= LISTERS && (proven & revoked) != 0 ->
			each(lie, 0, UPTO(REVISIONS)) each(lieProof, 0, REVISIONS) census() next(lieProof) next(lie)
		:: else
		fi
	next(heard);
	heard = 0; lie = 0; lieProof = 0;
	assert(CHECK)
}

inline anyoneHas() {
	held = proven;
	each(j, 0, 2*HONEST-1) held = held | m[j].has | m[j].voted next(j)
}

inline drop() {
	count(!HAS(m[j].proofs, r));
	if
	:: HAS(ME.has & ~ME.proofs, r) && (!DROP_ASKS || n + F >= T) && (!DROP_WAITS || r < first) &&
	   (DROP == ANY_TIME || r < NEWEST(ME) || DROP == UNDER_PROPOSAL && r < HIGHEST(ME.has)) ->
		printf("member %d drops %d\n", i, r);
		ME.has = ME.has & ~BIT(r);
		ME.bare = ME.bare & ~BIT(r);
		spoiled = spoiled || HAS(saved, r)
	:: else
	fi
}

/* Writers have no state either. Any proposal may reach any member at any time, or never, and so may any proof that exists.
 * That covers a writer that is slow, dies, or holds its proof back, and a liar that replays what it has seen. */
active proctype world() {
	do
	:: d_step { ready == HONEST -> judge() }

	:: atomic { ready == HONEST -> pick(i, 0, HONEST-1); pick(r, 1, REVISIONS);
		if
		:: d_step { r >= first && r > HIGHEST(ME.has | ME.proofs) && !HAS(revoked, r) ->
			printf("member %d votes for %d\n", i, r);
			ME.has = ME.has | BIT(r); ME.voted = ME.voted | BIT(r); settle() }
		:: d_step { HAS(proven & ~ME.proofs, r) ->
			printf("member %d gets the proof of %d\n", i, r);
			ME.proofs = ME.proofs | BIT(r); settle() }
		:: d_step { HAS(ME.proofs & ~BYTES(ME), r) ->
			printf("member %d gets the bytes of %d\n", i, r);
			ME.has = ME.has | BIT(r); ME.bare = ME.bare & ~BIT(r); settle() }
		:: d_step { when(DROP != NEVER, drop()); settle() }
		fi }

	:: atomic { REVOKED != NOBODY -> pick(r, 1, REVISIONS);
		d_step {
			anyoneHas();
			when(!HAS(revoked, r), printf("the writer of %d is revoked\n", r); forged = forged | BIT(r) & ~held);
			revoked = revoked | BIT(r); r = 0 } }

	/* A term ends. The next begins at any revision above those that honest members have seen. */
	:: atomic { ready == HONEST -> pick(r, first, REVISIONS+1);
		d_step {
			anyoneHas();
			if
			:: r > HIGHEST(held) ->
				printf("a term begins at revision %d\n", r);
				oldFirst = first; first = r; ready = 0;
				each(j, 0, HONEST-1)
					OLD(j).has = m[j].has; OLD(j).proofs = m[j].proofs; OLD(j).bare = m[j].bare; OLD(j).unvouched = m[j].unvouched;
					m[j].has = 0; m[j].proofs = 0; m[j].bare = 0; m[j].unvouched = 0; m[j].voted = 0;
					when(SAID_IN_TERM, m[j].said = 0)
				next(j)
			:: else
			fi;
			r = 0 } }

	/* Each member takes over from sources of its own. It is a newcomer, or has stayed and keeps its store. */
	:: atomic { ready < HONEST -> i = ready;
		heard = UPTO(SOURCES);
		do
		:: heard < UPTO(N) -> heard++
		:: SIZE(heard) >= SOURCES -> break
		od;
		pick(lie, 0, (heard > UPTO(HONEST) -> UPTO(first-1) : 0));
		do
		:: heard > UPTO(HONEST) && lieProof < HIGHEST(proven) -> lieProof++
		:: lieProof == 0 || HAS(proven, lieProof) -> break
		od;
		pick(stays, 0, 1);
		pick(onlyTop, 0, CARRY == EITHER);
		pick(lowestFirst, 0, revoked != 0 && (CARRY == TOP || onlyTop));
		d_step { takeOver(); settle() } }
	od
}
