# archive-851: A full gateway did not shed slow readers of long lists, or any over TLS

Status: fixed.

**Found by.** An independent test of the gateway gave the lead.

**How it showed.** 1,024 readers each took a file over TLS at 40 kB a second, and a newcomer was not served in 30 s. That needed the kernel's send buffers limited to 128 KiB. With the default ones on loopback, the newcomer was served.

**Cause.** A reader has ten seconds for a chunk, but the gateway timed each write by itself. TLS writes 16 KiB at a time, and a long list 32.

**Fix.** A connection adds up the time that its writes take, over each MiB of a reply. The same newcomer is served in a second.

**Cost.** While all connections are taken, such readers are cut off below about 1 Mbit/s, as those of files over plain HTTP were.
Faster readers were cut off too, until [archive-921](archive-921.md).

**Test.** `TestAFullServerShedsSlowReadersHoweverAReplyIsCutUp` in `internal/app/gateway`.
