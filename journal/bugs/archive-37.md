# archive-37: A time in 2300 was restored as one in 1901

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** A file with that time came back with another.

**Cause.** `Chtimes` counts nanoseconds in 64 bits, which end in 2262.

**Fix.** Times are set in seconds and nanoseconds.

**Cost.** None.

**Test.** `TestATimeFarAheadComesBack` in `archive`.
