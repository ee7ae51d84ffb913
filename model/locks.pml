/* Two certificates, as in PBFT: t votes are a lock, and t acknowledgements of it in its own term are a certificate.
 * A member keeps nothing of a bare proposal but its revision, and shows none to anybody. So nobody counts witnesses.
 */
#include "cohort.h"

#ifndef ROUNDS
#define ROUNDS 3 /* a write is saved when t members have its lock (2), or its certificate (3) */
#endif
#ifndef READS_LOCKS
#define READS_LOCKS 0 /* a reader takes a lock for a proof */
#endif

/* These are for planting bugs. */
#ifndef PROMISES
#define PROMISES T
#endif
#ifndef CARRIES_LOCKS
#define CARRIES_LOCKS 1
#endif

typedef Member {
	byte voted;        /* what it has voted for in this term, and is still short of votes */
	byte locks;        /* with their bytes; it has acknowledged those of this term */
	byte certificates;
}

/* During a handover, the second half has the members of the old term. */
Member m[2*HONEST];
#define OLD(j) m[HONEST + (j)]
#define ME     m[i]

#define STORED(x) (ROUNDS == 2 -> x.locks : x.certificates)     /* what it has answered a write's last round for */
#define SERVED(x) (READS_LOCKS -> x.locks : x.certificates)     /* what a reader takes from it alone */
#define VISIBLE   (READS_LOCKS -> locked : certified)

byte ready = HONEST;
byte locked, certified, saved; /* no member knows these */

byte i, r, lie;
bit  stays;

hidden byte top, held, swap, conditional, fresh, survives;

#define KEY(x)      (x.voted | x.locks << 4 | x.certificates << 8)
#define SWAP(field) swap = m[j].field; m[j].field = m[j+1].field; m[j+1].field = swap

inline settle() {
	if
	:: ready == HONEST ->
		each(s, first, REVISIONS)
			count(HAS(m[j].voted, s)); when(n + F >= T, locked = locked | BIT(s));
			count(HAS(m[j].locks, s)); when(n + F >= T, certified = certified | BIT(s))
		next(s);
		each(s, 1, REVISIONS)
			count(HAS(STORED(m[j]), s)); when(n + F >= T && HAS(certified, s), saved = saved | BIT(s))
		next(s);
		each(j, 0, HONEST-1) m[j].voted = m[j].voted & ~locked next(j);
		each(k, 1, SORTED * (HONEST-1))
			each(j, 0, HONEST-2) when(KEY(m[j]) > KEY(m[j+1]), SWAP(voted); SWAP(locks); SWAP(certificates)) next(j)
		next(k)
	:: else
	fi;
	i = 0; r = 0; heard = 0; lie = 0; stays = 0
}

/* A rival goes by the highest lock among its promises. A liar can only raise that, so it shows none. */
inline reserve() {
	held = 0;
	each(j, 0, HONEST-1) when(HEARD(j), held = held | m[j].locks) next(j);
	top = HIGHEST(held);
	each(s, top+1, REVISIONS)
		count(!HEARD(j)); /* those who have made no promise may yet acknowledge it */
		if
		:: conditional && (HAS(VISIBLE, s) || s >= first && HAS(locked, s) && n + F >= T) ->
			conditional = false;
			printf("a rival hears the set %d, goes by %d, and passes over %d, which a reader may be shown\n", heard, top, s)
		:: else
		fi
	next(s)
}

inline judge() {
	/* Each holder must do by itself, since all the others may deny the revision. */
	survives = true; held = 0;
	each(j, 0, HONEST-1)
		held = held | STORED(m[j]);
		when((saved & STORED(m[j]) & ~SERVED(m[j])) != 0, survives = false)
	next(j);
	when((saved & ~held) != 0, survives = false);
	count(HIGHEST(STORED(m[j])) < HIGHEST(saved));
	fresh = n + F < T;
	conditional = true;
	each(heard, 0, UPTO(HONEST)) when(SIZE(heard) + F >= PROMISES, reserve()) next(heard);
	heard = 0;
	assert(CHECK)
}

inline takeOver() {
	printf("member %d takes over (stays %d) from the set %d; liars show the locks %d\n", i, stays, heard, lie & locked);
	ME.locks = lie & locked;
	each(j, 0, HONEST-1)
		when(HEARD(j) || stays && j == i, ME.locks = ME.locks | OLD(j).locks; ME.certificates = ME.certificates | OLD(j).certificates)
	next(j);
	when(!CARRIES_LOCKS, ME.locks = ME.certificates);
	ready++;
	when(ready == HONEST, each(j, 0, HONEST-1) OLD(j).locks = 0; OLD(j).certificates = 0 next(j))
}

active proctype world() {
	do
	:: d_step { ready == HONEST -> judge() }

	:: atomic { ready == HONEST -> pick(i, 0, HONEST-1); pick(r, 1, REVISIONS);
		if
		:: d_step { r >= first && r > HIGHEST(ME.voted | ME.locks) ->
			printf("member %d votes for %d\n", i, r);
			ME.voted = ME.voted | BIT(r); settle() }
		:: d_step { r >= first && HAS(locked & ~ME.locks, r) ->
			printf("member %d acknowledges the lock of %d\n", i, r);
			ME.locks = ME.locks | BIT(r); settle() }
		:: d_step { HAS(certified & ~ME.certificates, r) ->
			printf("member %d gets the certificate of %d\n", i, r);
			ME.locks = ME.locks | BIT(r); ME.certificates = ME.certificates | BIT(r); settle() }
		:: d_step { settle() }
		fi }

	:: atomic { ready == HONEST -> pick(r, first, REVISIONS+1);
		d_step {
			if
			:: r > HIGHEST(locked) ->
				printf("a term begins at revision %d\n", r);
				first = r; ready = 0;
				each(j, 0, HONEST-1)
					OLD(j).locks = m[j].locks; OLD(j).certificates = m[j].certificates;
					m[j].voted = 0; m[j].locks = 0; m[j].certificates = 0
				next(j)
			:: else
			fi;
			r = 0 } }

	:: atomic { ready < HONEST -> i = ready;
		do
		:: heard < UPTO(HONEST) -> heard++
		:: SIZE(heard) + F >= T -> break
		od;
		pick(lie, 0, locked);
		pick(stays, 0, 1);
		d_step { takeOver(); settle() } }
	od
}
