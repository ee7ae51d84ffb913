# The reading room: the reader's own browser checks

**What ships.** One page, at `/read/` on every gateway and as a file that `lanternpost reading-room` writes. It trusts only the genesis inside it. It checks a folder's proof, follows the index by hashes,
and makes every list, preview and download from bytes that it has checked. It keeps a floor for each folder, and tells the reader what it checked and what is only the gateway's word.
Its verifier is a second one, in TypeScript, written from [the specification](../docs/spec/proofs.md) alone. The source is in [`web`](../web); all of it was 39 KB gzipped, and the verifier alone 24 KB.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Most readers will open a file in a browser. They got a plain listing, and had to take the gateway's word for all of it, although every folder has a proof.
And the only exact description of a proof had been our own program, so we did not know whether the specification was enough to outlive it.

## A second verifier

Our Go verifier as WebAssembly would have been 1,273 KB, and would have shown nothing about the specification. So the second was written, and committed, before its writer had opened any of the Go.
It passed every vector at its first run. Where the text left it to guess, we have mended the text:

| what was unclear or wrong | now |
|---|---|
| JSON: absent and `null` fields, upper-case hex, `1.0` and `1e0`, integers beyond 2^53, repeated fields | Each is settled, or named as something that no writer may write. |
| A duration with a fraction of a nanosecond | Each part is rounded down. |
| The name in a genesis was limited to 512 bytes, but our program has never held it to that | There is no limit, since old files must stay valid. |
| The widths of `from_epoch` and `signers`, and whether a `u8` is one byte | `u64` and `u16`; it can be two. |
| An empty blob of the first format was allowed "whatever its depth" | Its depth is at most 5. |
| Whether the memory of lists, and the set that stands in for it, outlast a file | They do not. |

Damaging a vector at random nearly always breaks a signature, and so tests little: 2,999 of 3,000 such cases were invalid. So [a forger](../web/test/forge.ts) holds every key, writes each format field by field,
gets a field wrong now and then, and hashes and signs what it wrote. About half of its cases are valid, and the tests fail if too few are.

The two verifiers have never disagreed on a proof or a receipt. On genesis files they did, and the Go was at fault: it accepted a negative date or version of the rules,
and its comparisons of durations overflowed from 58 years up. CI runs 3,600 cases besides the vectors, and we have run 48,000 with another seed.

## Showing only what was checked

| option | against it |
|---|---|
| Check a file, and then point the player at `/files` | The gateway can send other bytes the second time. |
| Fetch and check all of it, and play that | A film cannot start until all of it has come. |
| Media Source Extensions | They need a demuxer for each container, and most stored films are not fragmented. |
| **A service worker that hands the player's ranges to the page** | Browsers allow one only on HTTPS or localhost, and never for a file. |

We use the last, and the second where there can be no worker. So **the standalone file fetches a film whole before it plays it**, and asks first if that is over 20 MB.
The worker holds no verifier and no state. It answers each range with at most one chunk, and the player asks again. A bad chunk takes the player down.
A download is gathered in a Blob and handed over only once all of it has passed, so its size is limited by the room that the browser gives to Blobs. We have tried only 30 MB.

These are measured in Chromium, three times each, on two busy cores that also ran the network. The slow line is the browser's own emulation. The film has 30 MB and lasts ten minutes.

| | loopback | 10 Mbit/s and 100 ms |
|---|---|---|
| a letter in a subfolder, in a new browser | 0.4 to 0.8 s | 0.8 to 1.0 s |
| the film's first picture | 0.6 to 0.7 s | 1.3 to 1.5 s |
| a seek to its eighth minute | 0.2 to 0.3 s | 1.0 to 1.1 s |
| downloading it | 3.3 to 4.0 s | 24 s, once, which is the line's speed |

Stored files share the gateway's origin. So the page's policy names its one script by hash, HTML is previewed as text, a drawing is shown from a `data:` address, and a download has no type that a browser would run.

## Floors, and what cannot be checked

No proof shows that a revision is the newest, so the page says that this is the gateway's word, and passes on a gap. What it can do is remember. Its floors are in the browser's local storage,
so the served page has one set for each gateway, the standalone file has one for all, and clearing the browser's data forgets them.

It sends its floor with each request. An honest gateway that cannot reach it refuses, so an older answer is always the gateway's fault, and can be called that.
To say "there is no such folder" would be an easy way round a floor. So a folder that the browser has seen may be absent only with the proof of a tombstone, which `?log` gives.

A cited link has the revision and half of the manifest's hash, so it stays true even across a fork. It may go below the floor. The page asks for the newest proof too, and says whether the cited one is earlier.
We once blamed the gateway if a valid proof lacked the link's hash, and so called it dishonest for a full stop after a link. A gateway cannot forge a proof, so the cause is the link or a fork, and the page now says that.

The network has no titles for collections, and a library would not want every stranger's on its front page. So the operator names them, and a reader can open any other by its id.
`/` is still the dashboard, with the way in at its top. The room has an address of its own because the dashboard waits for a survey.

## Our wrong guesses

- We expected a stamp within seconds, and the page went on saying that there was none. The gateway's cache kept the proof that it had first read until its charter expired. It now fetches an unstamped one again after a round of stamps.
- Our first test film was one reel sixty times over. It had so few distinct chunks that the lie in the twentieth was never told, and seeking looked better than it is.
- We thought that a browser follows links in a folder that the reader chooses. Chromium drops the link, and sometimes the folder that it leads to as well. The check of a receipt says when it may have been kept from seeing files.
- A lie about a chunk comes with leave to cache it for a year. After a warning, "Try again" therefore passes over the browser's cache.

We have tested only in Chromium, and with axe's rules and the keyboard but no screen reader.
