# archive-231: On exFAT, a name with half of a surrogate pair took the disk away, and one that read as a dot was lost

Status: fixed. It is what [archive-204](archive-204.md) had left.

**Found by.** A trial of the clients, with the real programs and a real exFAT disk.

**How it showed.** `restore` exited with 0. After a name with a lone high surrogate, each listing of its folder ended the driver, until the disk was mounted again. A file or folder whose name was an overlong form of `.` or `..` was in no listing.

**Cause.** The driver stores such names, and cannot list them. Only the names that it reads as empty were left out.

**Fix.** These are named and left out too, on a disk that ignores case.

**Cost.** They are left out on other such disks too, though those might hold them. Some names in Latin-1 are among them, since the driver can take a byte 0xED and the next two for a surrogate.

**Test.** `TestANameThatIsNotUTF8DoesNotReplaceTheOneThatItDecodesTo` in `archive`.
