# transport-25: A node that listened on QUIC held 750 KB for each connection of a stranger's

Status: fixed. It was what was left of [admitted-3](admitted-3.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A node that was told to listen on QUIC took in 149 MiB from 200 connections whose streams it left unread. One address could open a thousand. Any node also kept as many connections as it was led to dial at QUIC addresses.

**Cause.** QUIC takes in a window for each connection whether or not it is read, and no pool counted that. The window could grow to 15 MB if the stream was read at first.

**Fix.** Small pools and fixed windows bounded the bytes, but not the memory that they take. So QUIC is no longer spoken ([transport-46](transport-46.md)).

**Cost.** None for a user, since no command could make a node listen on QUIC.

**Test.** `TestStreamsThatAreLeftUnreadOnQUICTakeLittleMemory` and `TestAQUICAddressIsNotDialled` in `internal/transport/p2p`.
