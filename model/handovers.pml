/* Reads that are confirmed while terms change. Here members learn of a term, take it over and lose their leases one at a time.
 *
 * There is one revision. It counts once t members of one term have said that they keep it, each at a moment of its own.
 * That covers a saved write, whose acknowledgements say as much, and a fresh read. A later read must then not find
 * t members of any one term who confirm without it. Its heads too come at moments of their own.
 *
 * The honest peers are numbered from 0. A charter seats from N-F to N of them, and liars in the other seats.
 */

#include "cohort.h"

#ifndef PEERS
#define PEERS 4
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef WIPES
#define WIPES 0 /* so many stores may be lost */
#endif
#ifndef GAPS
#define GAPS 0 /* a term may open with a gap; without that nothing waits for leases, so every member is taken to have one */
#endif

/* These narrow a search. */
#ifndef KEPT_IN
#define KEPT_IN 0 /* the term in which the revision comes to count, or any */
#endif
#ifndef READ_IN
#define READ_IN 0 /* that of the later read */
#endif
#ifndef FULL
#define FULL N /* the most honest members of a term */
#endif

/* What a member needs in order to stay. */
#ifndef WAS_READY
#define WAS_READY 1
#endif
#ifndef NO_TERM_BETWEEN
#define NO_TERM_BETWEEN 1
#endif
#ifndef SAME_STORE
#define SAME_STORE 1
#endif
#ifndef LEASED
#define LEASED 1
#endif
#ifndef IN_TERM
#define IN_TERM 1 /* what a member that stays says counts only in the newest term that it knows */
#endif

/* A member that names the revision may fail to prove it. An honest one can in the first two ways, and a liar in all three. */
#define NO_PROOF      1 /* it is slow, or its disk is rotten */
#define STRANGE_STAMP 2 /* it knows other stewards than the reader does */
#define FALSE_VOTES   4
#ifndef CAUGHT_BY
#define CAUGHT_BY FALSE_VOTES /* the ways for which a reader passes over the claim */
#endif

typedef Peer {
	byte knows; /* the newest term */
	byte lease; /* the term of its newest lease, if that has not ended */
	byte sits;  /* the terms whose charters seat it, */
	byte named; /* and those that name its present store */
	bit  ready, stayed, has;
	bit  spoke; /* until the revision counts, as a keeper; and afterwards, to confirm without it */
}
Peer p[PEERS];

byte liars[TERMS+1], since[TERMS+1];
byte issued = 1, gap, wiped;
byte keptIn, readIn; /* the terms of the two quorums */
bit  counts;
byte i, choice;

hidden byte x, swap, enough, missed, steady;

#define SITS(j, term)   HAS(p[j].sits, term)
#define NAMED(j, term)  HAS(p[j].named, term)
#define OPEN(j)         (p[j].ready && (p[j].lease == p[j].knows || !GAPS))
#define STAYED(j)       (p[j].stayed && (p[j].lease > 0 || !GAPS || !LEASED))
#define VOUCHES(j, term) (SITS(j, term) && p[j].knows > 0 && NAMED(j, p[j].knows) && \
                          (p[j].knows == term && OPEN(j) || STAYED(j) && (p[j].knows == term || !IN_TERM && p[j].knows > term)))
#define PASSED_OVER     ((CAUGHT_BY & (NO_PROOF | STRANGE_STAMP)) != 0)
#define KEY(x)          (x.knows | x.lease << 4 | x.sits << 8 | x.named << 12 | x.ready << 16 | x.stayed << 17 | x.has << 18 | x.spoke << 19)
#define SWAP(field)     swap = p[j].field; p[j].field = p[j+1].field; p[j+1].field = swap
#define peers(condition) n = 0; each(j, 0, PEERS-1) n = n + (condition) next(j)

/* listen ends a step. Both quorums take every word that would serve them, and the liars give theirs. */
inline listen() {
	if
	:: !counts ->
		each(j, 0, PEERS-1) when(VOUCHES(j, keptIn) && p[j].has, p[j].spoke = 1) next(j);
		peers(p[j].spoke);
		when(n + liars[keptIn] >= T, printf("the writer is done in term %d\n", keptIn); counts = 1; each(j, 0, PEERS-1) p[j].spoke = 0 next(j))
	:: else
	fi;
	if
	:: counts ->
		each(j, 0, PEERS-1) when(VOUCHES(j, readIn) && (!p[j].has || PASSED_OVER), p[j].spoke = 1) next(j);
		peers(p[j].spoke);
		steady = n + liars[readIn] < T || keptIn < gap && gap <= readIn;
		assert(CHECK)
	:: else
	fi;
	each(k, 1, SORTED * (PEERS-1))
		each(j, 0, PEERS-2)
			when(KEY(p[j]) > KEY(p[j+1]), SWAP(knows); SWAP(lease); SWAP(sits); SWAP(named); SWAP(ready); SWAP(stayed); SWAP(has); SWAP(spoke))
		next(j)
	next(k);
	i = 0; choice = 0
}

/* learn is cohort/member.go. */
inline learn(term) {
	printf("member %d learns of term %d\n", i, term);
	p[i].stayed = NAMED(i, term) && term != gap && (!WAS_READY || p[i].ready || p[i].stayed) &&
	              (!NO_TERM_BETWEEN || term == p[i].knows + 1) && (!SAME_STORE || !WAS_READY || p[i].knows > 0 && NAMED(i, p[i].knows));
	when(!p[i].stayed, p[i].lease = 0);
	p[i].knows = term; p[i].ready = 0
}

/* takeOver is cohort/handover.go. The member goes by sources that lack the revision, if there are enough of those. */
inline takeOver() {
	enough = true; missed = true;
	each(x, since[p[i].knows], p[i].knows-1)
		peers(NAMED(j, x) && p[j].knows >= p[i].knows);              enough = enough && n + liars[x] >= T;
		peers(NAMED(j, x) && p[j].knows >= p[i].knows && !p[j].has); missed = missed && n + liars[x] >= T
	next(x);
	/* Each term in a gap must be powerless. */
	each(x, 1, (gap > 0 && gap <= p[i].knows -> gap-1 : 0))
		peers(SITS(j, x) && (p[j].knows > x || p[j].lease == 0)); enough = enough && n + liars[x] >= T
	next(x);
	when(enough, printf("member %d takes over term %d\n", i, p[i].knows); p[i].ready = 1; p[i].has = p[i].has || !missed)
}

inline issue() {
	peers(SITS(j, issued) && p[j].knows == issued && p[j].ready);
	since[issued+1] = (n + liars[issued] >= T -> issued : since[issued]);
	issued++;
	when(i, gap = issued; since[issued] = issued);
	liars[issued] = N - SIZE(choice);
	printf("a term %d seats the set %d (gap %d)\n", issued, choice, i);
	each(j, 0, PEERS-1) when(choice >> j & 1, p[j].sits = p[j].sits | BIT(issued); p[j].named = p[j].named | BIT(issued)) next(j)
}

active proctype world() {
	atomic {
		pick(keptIn, (KEPT_IN -> KEPT_IN : 1), (KEPT_IN -> KEPT_IN : TERMS));
		pick(readIn, (READ_IN -> READ_IN : 1), (READ_IN -> READ_IN : TERMS));
		pick(choice, HONEST, FULL); skip;
		d_step {
			liars[1] = N - choice; since[1] = 1;
			each(j, 0, choice-1) p[j].knows = 1; p[j].lease = GAPS; p[j].sits = 1; p[j].named = 1; p[j].ready = 1 next(j);
			listen() } }
	do
	:: atomic { pick(i, 0, PEERS-1);
		if
		:: d_step { when(!counts && VOUCHES(i, keptIn) && !p[i].has, printf("member %d gets the proof\n", i); p[i].has = 1); listen() }
		:: p[i].knows < issued -> pick(choice, p[i].knows+1, issued); skip; d_step { learn(choice); listen() }
		:: d_step { p[i].knows > 0 && !p[i].ready && NAMED(i, p[i].knows) -> takeOver(); listen() }
		:: d_step { GAPS && p[i].knows == issued && SITS(i, issued) -> p[i].lease = issued; listen() }
		:: d_step { GAPS && p[i].lease > 0 -> printf("member %d loses its lease\n", i); p[i].lease = 0; listen() }
		:: d_step { wiped < WIPES -> printf("member %d loses its store\n", i); wiped++; p[i].has = 0; p[i].named = 0; listen() }
		fi }
	:: atomic { issued < TERMS -> pick(choice, 1, UPTO(PEERS)); pick(i, 0, GAPS && gap == 0); skip;
		d_step { when(SIZE(choice) >= HONEST && SIZE(choice) <= FULL, issue()); listen() } }
	od
}
