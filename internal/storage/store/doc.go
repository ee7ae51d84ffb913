package store

// This file says what the store does when its disk fails, which spans several files of the package. docs/design.md has
// the invariants.
//
// # Damage
//
// A newer proof does not make up for one that was lost. Until that one is back or pruned, the member does not confirm
// that there is no such revision, and does not vouch for the block's log. Nor does it promise anything to a conditional
// write that has proposed at or below a lost record, since such a write goes by what members lack.
//
// Where a part of the log is gone, a revision whose proof was in it looks like a vote that came to nothing, and one
// whose bytes were in it looks like a bare proof. That part may come back. So the store lets no such proposal expire,
// logs no removal of a bare proof, and keeps the charters and anchors that it had at the loss.
//
// Damage after the log's last seal is taken for a write that never finished, and is cut off, unless the mark or the
// index shows that a whole record after it had been synced.
//
// # Failed reads
//
// A read that the disk fails only fails its call. The record is set aside, or the index rebuilt, once that has gone on
// for over a minute on a disk that reads other places. If a read of the index fails in the middle of a change, the
// store fails every call until that read works, and then replays the log from the saved index. If that replay meets
// reads that fail, it waits for up to a minute before it does without them.
//
// # No room
//
// A full store refuses permits and drafts, so a write that fails for want of room leaves nothing for a handover to
// carry. A store that cannot begin a new file counts as full. With no free inodes it writes past the usual end of its
// last file, and deletes emptied files without waiting for the index to be saved. A crash at that point costs a rebuild
// of the index.
//
// A block that an earlier release left half pruned stays so until it is pruned again.
