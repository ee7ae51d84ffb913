# Copies by other programs: WebDAV listings that are whole, or refused

**What ships.** `/files` answers `PROPFIND`. A listing comes from one manifest that its cohort has just confirmed, or from a confirmed list of folders, or else it gets 503. `rclone` is refused HTML listings, and is told the WebDAV command.
The code is [`webdav.go`](../internal/app/gateway/webdav.go).

## The problem

`rclone sync` deletes whatever the source seems to lack. Over plain HTTP it reads a listing and sends a HEAD for each file, and takes any HEAD that fails for an absence.
With all peers paused for 14 s it deleted eight of 3,000 files, and exited with 0. [archive-200](bugs/archive-200.md) lists the answers to a HEAD that were tried. None helped, and we wrongly concluded that only `rclone` could be cured. What could change was the protocol.

## Options

| option | against it |
|---|---|
| Answer a HEAD from the last manifest seen, or hold it until the outage ends | Neither helps when the gateway itself is down. |
| Tell users to give `--max-delete 0` | The default stays unsafe, and the mirror never follows a real deletion. |
| `golang.org/x/net/webdav` | It looks each entry up by itself, and passes over one that fails with a path error. Not built. |
| **Our own `PROPFIND`, and no HTML for `rclone`** | Scripts must change one flag. |

A WebDAV listing has each size and time in it, so there is no request for a single entry. If a listing fails, `rclone` reports that and deletes nothing in that folder. One that is cut short is not XML, whatever a proxy does with it.

## What a listing must not do

| case | answer |
|---|---|
| The members within reach have an older manifest, or an older list of folders | 503. The HTML listing serves these with a note, which no program reads. |
| A gap may hide something newer, or the revision is forked | 503, until the gap heals or the folder is added again. The mirror may have the last copy. |
| A folder of the collection has a newer format | 503 for the collection. The other folders can be mirrored one by one. |
| A page of the index cannot be had | 503. The entries are walked once before the status is sent, and again to send them. |
| A collection has no folders | 404, since a mistyped id looks the same. |
| A property that we lack is asked for | It is left out, though RFC 4918 wants a 404 for it. `rclone` drops an entry whose first status is not 200. |

## What `rclone` 1.60 taught us

- It passes over an href that is not below the URL that it asked for. Behind a proxy that strips a prefix, the whole paths that RFC 4918 asks for would empty the mirror. So it gets relative hrefs. Other clients get whole paths, with `X-Forwarded-Prefix` before them.
- With its default vendor it compares only sizes. `--webdav-vendor owncloud` makes it compare times too, so that is in the command that we give.
- A name with a control character, such as macOS's `Icon\r`, does not match its own copy, so the second run deleted it and exited with 0. Plain HTTP had that fault too. `--webdav-encoding Slash,Dot` cures it. With that, a name that has `‛` gives an error, where it had been deleted too.
- Of two names that differ only in how an accent is encoded, it copied one and exited with 0. `--no-unicode-normalization` cures it.
- It prints a refusal's status line and not its body, so the advice is in the status line.

## Versions go in cookies

Most later bugs had one cause: a request follows on from an earlier reply, and does not say which. `wget` resumes a file or a listing with a bare `Range`, and `rclone` gives a file the time from a listing. The code is [`versions.go`](../internal/app/gateway/versions.go).

| option | against it |
|---|---|
| Redirect `wget` to `?revision=N` | It shipped first. Two flags put the query in each name, it doubled the requests, and it did not cover listings. |
| Only refuse bare ranges | A cache takes the range out, and `wget` then skips the start of the whole reply. |
| **Name the version in a cookie** | `rclone` needs a flag, and a new run of `wget -c` has no cookie. So bare ranges are still judged by the history. |

`wget` fetches one thing at a time, so it has one cookie, which each reply replaces. `rclone` has one for each listing, scoped by its path. Caches pass cookies on, and no name depends on them.

A second address for a stored `index.html` [did more harm than good](bugs/archive-425.md). We also tried a `;parameter` for that. `wget` knows those only for FTP, and put it in the name.

## `wget` is sent to one file

The cookies did not end it. Seven bugs of `wget -r` stayed open, and most are its own: it renames files, takes a listing for a page, and follows the links of stored pages. No server can make it exact.

So `wget` now gets 403 for listings and for links that it follows, and a revision comes as one tar or zip file with its receipt. The search of a file's history and the check of names are deleted.
For a single file the redirect is back. Its cost is as in [archive-435](bugs/archive-435.md), but for one name. We deleted the cookie too, which was wrong: a new run of `wget -c` is redirected to the new revision, a cache takes its range out, and only a saved cookie shows what it had.
So the redirect sets one. To answer 206 from the first byte would stop `wget -c` without any cookie, but HTTP forbids it, and it would end resuming within a run as well.
A bare range at an address that changes always gets 412, so `rclone` needs its documented flags for large files.

| choice | why |
|---|---|
| A tar file has its length | Behind a proxy that speaks HTTP/1.0, one that is cut between two entries passes for whole. It costs a walk of the index. |
| No ranges | The receipt comes first, and grows when its proof is stamped. |
| No compression | Any stranger could take the gateway's processors. |
| Zip files share 128 MiB | Their lists of entries stay in memory until the end. |

## What is left

`rclone` 1.60 writes a changed file over the mirror's old copy, and removes the file if that download breaks. It then exits with an error, and the next run fetches the file.
A gateway reads a file of up to 1 MiB whole before it answers. For a larger one, or a gateway that dies in the middle, no server can prevent this. We had overlooked that until the test cut a download short. So the command that we give has `--backup-dir`, which moves the old copy aside first.

`rclone` [cannot be made exact](bugs/archive-427.md), so it is no longer called a mirror. Behind a cache, `wget` is not safe with [`-c`](bugs/archive-600.md). [archive-420](bugs/archive-420.md) to [archive-426](bugs/archive-426.md) tell what else `rclone` and `wget` need of a gateway.
