/* What the models share: one block, and a cohort of N in which F lie and T commit.
 *
 * The block has the revisions 1 to REVISIONS, with one proposal at each. A set of revisions or of members is a mask.
 * Members 0 to HONEST-1 are honest. The liars have no state: they sign everything, and say whatever does most harm.
 * Terms have no numbers. The rules ask only whether a revision is of the present term, so there may be any number of terms.
 */

#ifndef F
#define F 1
#endif
#ifndef REVISIONS
#define REVISIONS 2 /* at most 4 */
#endif

#define N      (3*F + 1)
#define T      (2*F + 1)
#define HONEST (N - F)

#define BIT(r)      (1 << ((r) - 1))
#define UPTO(r)     ((1 << (r)) - 1)
#define HAS(set, r) (((set) & BIT(r)) != 0)
#define HIGHEST(s)  ((s) > 7 -> 4 : ((s) > 3 -> 3 : ((s) > 1 -> 2 : (s))))
#define SIZE(s)     (((s)&1) + ((s)>>1&1) + ((s)>>2&1) + ((s)>>3&1) + ((s)>>4&1) + ((s)>>5&1) + ((s)>>6&1))
#define HEARD(j)    (heard >> (j) & 1)

/* A search sorts the members, since it does not matter which is which. In a trace they keep their numbers. */
#ifndef SORTED
#define SORTED 1
#endif

#define when(condition, action) if :: (condition) -> action :: else fi
#define each(v, from, to)       v = from; do :: v > (to) -> break :: else ->
#define next(v)                 ; v++ od; skip
#define pick(v, from, to)       v = from; do :: v < (to) -> v++ :: break od

/* count sets n to the number of honest members j of which something is true. */
#define count(condition) n = 0; each(j, 0, HONEST-1) n = n + (condition) next(j)

byte first = 1; /* the lowest revision of the present term */
byte heard;     /* the members that a handover or a reservation has heard */

hidden byte j, k, n, s;
