# stewards-351: A founding with IPv6 addresses never began

Status: fixed.

**Found by.** An independent test of disks and machines, on the real programs. Listed as `disks/8`.

**How it showed.** The README's commands were accepted, and each steward waited for the others for good. That broke N54.

**Cause.** A steward listened on IPv4 alone by default.

**Fix.** It listens on IPv6 too, where the machine has that.

**Cost.** A steward without `--listen` now has port 4640 open on IPv6.

**Test.** `TestAStewardListensOnBothFamiliesByDefault` in `internal/app/cli`.
