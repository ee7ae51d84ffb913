package disk

// Built with cgo, Pebble takes its cache from malloc, on whichever thread it is
// running. By default glibc gives threads arenas of their own, each of which
// keeps what is freed in it, so a small cache ends up costing many times its
// size. The limit must be set before Go starts its first threads.

/*
#include <malloc.h>

#ifdef M_ARENA_MAX
__attribute__((constructor)) static void use_one_arena(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
