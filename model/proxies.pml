/* A reader asks a proxy, which may do anything: it asks any member about any root at any time, keeps every signed head, and shows
 * the reader whichever it likes. Meanwhile the block is written. Terms are proposals.pml's part, since a signed head carries its standing.
 */
#include "cohort.h"

#ifndef HEADS
#define HEADS T /* that the reader takes */
#endif
#ifndef ROOTED
#define ROOTED 1 /* a signature covers the root */
#endif
#ifndef NAMED
#define NAMED 1 /* and the block */
#endif
#ifndef SECRET
#define SECRET 1 /* nobody knows the nonce before the read begins */
#endif
#ifndef NEWEST
#define NEWEST 1 /* a member signs only its newest head, and never that of a revision which the proxy names */
#endif

#define NONE 255

byte newest[HONEST]; /* of which each member has a proof */
byte lowest[HONEST]; /* of its signed heads that the reader would accept */
byte saved, before;  /* the newest revision that is saved, and that was when the read began */
byte shown;          /* the revision that the reader has taken for fresh */
bool began, ended;

#define fresh (!ended || shown >= before)

active proctype read() {
	byte m, r;
	each(j, 0, HONEST-1) lowest[j] = NONE next(j);
	do
	:: atomic {
		pick(m, 0, HONEST-1);
		pick(r, 0, REVISIONS);
		if
		:: r > newest[m] ->
			newest[m] = r; printf("member %d gets the proof of %d\n", m, r);
			count(newest[j] >= r);
			when(n + F >= T && r > saved, saved = r; printf("the writer has saved %d\n", r))
		:: !began ->
			began = true; before = saved
		:: (began || !SECRET || !ROOTED) && r < lowest[m] && (r == newest[m] || !NEWEST && r < newest[m] || !NAMED && r == 0) ->
			lowest[m] = r; printf("member %d signs a head at %d\n", m, r)
		:: began && !ended ->
			count(lowest[j] <= r);
			when(n + F >= HEADS, shown = r; ended = true)
		:: else
		fi;
		m = 0; r = 0;
		assert(CHECK)
	}
	od
}
