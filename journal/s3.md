# S3

awscli, restic and rclone all got 405 when they wrote, so an archive had to change its tools to use us.

## The front end

We use versitygw's, which parses requests and checks signatures, signed chunks and trailing checksums. In a trial, both forks of gofakes3 accepted damaged uploads.
It brings about fifty modules, so `lanternpost-s3` is a program and a module of its own. With one module, every user of `client` inherited the requirements for Azure, Kafka and Vault. The cost is a `replace`, so it installs only from a clone.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Where is the list of keys? | Nowhere: a key is a block's name, and a listing is the [catalogue](catalogue.md)'s. | An index in blocks would make every write a race between gateways. [Shelves](catalogue.md#large-networks) bound the cohorts that it asks. |
| How does a key of 1,024 bytes fit a name? | It is escaped so that order is kept, and only its tail past 380 bytes is hashed. | A hash of the whole key would lose the order. |
| Where are the bytes? | Up to 16 KiB are in the object's block. More go in chunks, which are written first, so the object appears in one write. | |
| Who frees chunks? | `gc`, as for folders. A chunk belongs to one key, and a large write first leaves a tombstone there, so that an abandoned one can be found. | Sharing chunks between keys would make a copy free, but a sweep would then have to fence off every writer at once. |
| What is a version? | A revision. See [below](#versions-and-cancel). | A list of versions in the newest revision would grow without limit. |

## What went wrong

- Five clients that removed versions of one key at once got 503s, since a conditional write that is overtaken cannot tell whether it took effect. So did uploads to one key that were completed together. A gateway now has all its conditional changes to a key take turns. It does not repeat an overtaken write, which may have been read already. Across gateways the 503 remains, and clients retry it.
- A repeated `CompleteMultipartUpload` was answered with the first one's object, even if it named other parts.
- Listings of versions and of uploads stopped at the end of a page of names.
- An upload of one empty part was saved with an empty blob, which no reader accepts. It got a 200, and then every listing of its bucket got a 500.
- Eight large bodies were stored at a time, to bound memory. So one suspended awscli, with ten parts under way, held up all others for good. Uploads now share one window of chunks, in which a silent client has no place.
- We took `aws-chunked` out of every `Content-Encoding`, as ceph/s3-tests wants. That was a wrong guess: the front end drops it where the body was sent so, and its tests want it kept otherwise.

## Versions and cancel

At first the gateway read versions from the log by rules of its own, which knew nothing of orders. Trials by others found five faults there. `cancel` succeeded and brought back one of three deleted versions, and no overwritten object. A bulk delete destroyed versions that were written after it began. A loop that kept the newest three of 25 versions left none. One delete of 999 versions had not ended after 60 s.

| option | |
|---|---|
| Versions are exactly the revisions that `log` shows, and only the oldest can be deleted. | It needs no rule at all, since an order hides a prefix of the log. But tools delete in the order of a listing, newest first, and versitygw's tests clean up that way. All of those would be refused, and so would the removal of a marker. Not built. |
| To delete one, write all the others again, and prune the rest. | Between those writes an old version would be the newest revision, and be served. Not built. |
| A new kind of order, for one revision. | It could free that version's bytes too. But members, repair and `gc` all take a log to have no holes. Not built. |
| **A revision names the versions that it deletes, and a cancel voids that.** | Chosen. One function in `archive` turns a log into versions, for the gateway and for `cancel` alike. A request's deletes of one key take one read and one revision. |

- An id is random, and stands in the block. A revision's number would be simpler, but `gc` repeats revisions, and an import renumbers them. An upload's id is that of its version, so two completions make one.
- A repeat must not delete anew what a cancel has brought back. So only the first revision with some content counts, and each delete has random bytes.
- A cancel makes the newest version current, not the last content. After a purge from the newest down, the last content is the oldest version.
- A page goes on after its marker's place in the log, hidden revisions included. We thought of ids that sort by time, but a slow upload or a wrong clock would list a version twice, and such a loop then deletes it.
- A delete reads the object, then the bucket's settings, and makes its tombstone conditional. That costs a read of the settings for each key.

## Refusing by default

The front end takes a call that it does not know for the plain one on that path. An append replaced its object, `UpdateObjectEncryption` replaced it with XML, and deleting a bucket's metadata configuration deleted the bucket. We had a list of what to refuse, which each new call of S3 outdates. Now the list is of what to accept, and a test makes every call of the SDK, and sets every field of its writes.

| problem | chosen | not chosen, and why |
|---|---|---|
| A failed read was taken for an absent object, and 11 of 300 deletes ignored their condition. | A lookup gives a block, none, or an error, and a condition is asked only in the first two cases. | |
| A copy that had timed out went on, and replaced a later put. | fasthttp does not report a hang-up, so a change peeks at its socket every 100 ms, and once more before the members may commit. | Only keeping the client waiting: it may still leave. |
| A long copy is silent. | A 200 and spaces after 25 s. | A 200 at once, as S3 sends: every refusal would then hide in a body. |
| A completion and an abort both succeeded in 7 of 8 races. | An abort marks the upload, and then repeats the object's newest revision, on which a completion is conditional. | A claim by the completion: one that died would keep the upload from being aborted. |
| After a write-off every read was a 503 for good. | A gap on one block is passed over once a listing of that block no longer reports it. | Reading the accepted term in the gateway, which would repeat the client's rule. |
| One upload that could not fit spent 98% of a quota. | Large bodies ask for the usage, and count those that the stewards have not yet. | Asking for every put, which would put the stewards in the way of small ones. |

## What the front end leaves unchecked

A list of accepted headers is not enough, since the front end reads some of those loosely. We read its source against each entry.

| problem | chosen | not chosen, and why |
|---|---|---|
| It takes the end of its input for the end of a body in signed chunks, with the last chunk unchecked. | Its input never ends: the last read is an error. So only the closing chunk, which it does check, ends a body. | A decoder of our own would repeat its signatures, trailers and two dozen errors. |
| It takes an empty ETag for none, and a list for one. | The gateway reads those headers itself. | Refusing a malformed date in a copy's condition. We built that, and four of versitygw's tests showed that S3 ignores one. |
| It ignores headers that a presigned link has in its query. | They become headers once the signature is checked. The only call to the back end between the two is for the bucket's ACL. | Setting them before: they would then count as unsigned. |
| It has no timeouts. | When all connections are taken, the one that has gone longest without a signed request is closed. | A timeout: a stranger can open connections again faster than any that a real client would bear. |

## Writes that are still on their way

| problem | chosen | not chosen, and why |
|---|---|---|
| A small put can be saved beneath the delete of another version, or twice. | From level 8 the delete seals the log. Below it, every write to an object is conditional, and an order is given only over a log in which all are. | No order at all below level 8: nothing would give it later. Conditional writes at every level: they take turns, and racing gateways get 503s. |
| A large put that is overtaken has an unknown outcome. In 10 of 10 such races it got a 503. | If a sealed log has another revision in its place, it is made again, and a body of up to 1 MiB is stored again if `gc` has freed it. 10 of 10 then got 200. | |
| A bucket's delete spans blocks. | It keeps its own gateway's puts out, lists once more after its tombstone, and makes the bucket again if it finds an object. | A fresh read of the bucket for every put, which would send all puts through one cohort. |
| A grant's prefix does not cover the names of uploads and parts. | From level 8, an id ends with a hash of the prefix, which members check. | Covering all parts would let one writer forge another's. Parts under the object's name would be unknown to an older `gc`, which would erase their chunks. |
| A second gateway does not know what the first has just stored. | An upload of over a tenth of what is left waits for a newer count. | Waiting always: each part of 8 MiB would take up to 12 s. |

## Speed

[The figures](../docs/performance.md#s3) miss the aims. On four cores, the peers took two thirds of the processor time that they and the gateway used, for small and large objects alike. Of the gateway's time on a large put, 38% sends the copies, and 15% is MD5 and SHA-256.
Each change had two runs. The machine was too busy for rates to mean anything, so these are processor times.

| change | gain | kept |
|---|---|---|
| The front end's look at a bucket's versioning, before every put, is answered from memory. | one read less for each put; 0 to 8% of the gateway's time for small objects | yes |
| Chunks of a full MiB, with no rolling hash | a tenth, for large objects | No. A short range would fetch twice as much, and the gateway took 50 to 150 MiB more. |

Later we timed one gateway for each change, in turn on one network of seven peers, on three busy cores with stores in memory. These are the seconds of three runs.

| change | without | with | kept |
|---|---|---|---|
| Chunks of at least 768 KiB, with the rolling hash, and ten read ahead: four puts of 40 MiB at once | 4.02, 4.16, 4.34 | 3.57, 3.60, 3.69 | Yes. The gateway's peak was 471 MiB against 455. A short range fetches 1.7 times as much. |
| The same, for the gets | 0.66, 0.71, 0.75 | 0.55, 0.62, 0.69 | |
| One window for all uploads, for the same puts | 3.85, 4.12, 5.05 | 4.02, 4.16, 4.34 | Yes, for the stall above. The peak fell from 563 MiB to 455. |
| The gateway sends all seven copies, so that members relay none: a put of 128 MiB | 4.93, 5.61, 5.89 | 4.36, 5.03, 5.94 | no |
| It sends them with the proposal | the same | 4.34, 4.36, 5.19 | No. Any real line would carry seven times the bytes. |
| `GOGC=200` in the gateway | the same | 4.29, 4.51, 4.60 | No. It would about double the gateway's heap. |

No change to the gateway alone can double the rate of puts there: it takes a fifth of the processors for small objects and a quarter for large ones, and the peers two thirds or more. Their largest item, for small ones, is checking signatures.

A put still reads its key first, to know what to prune. That is about 5% of the gateway's time, and the name's number 3%.

## Other people's tests

Before the list of calls, we ran `test_s3.py` and `test_headers.py` of ceph/s3-tests with no retries, and 90 s for each test. We left out those marked as failing on AWS, and as being of signatures of version 2, IAM, encryption, logging, lifecycle or cloud tiers. That leaves 488, of which 243 pass.
By their names, 192 of those are of ACLs, owners, policies, anonymous access, CORS, POST or locks. Of the other 296, 221 pass. Most of the 75 that fail need an ACL or a second user after all, or expect another error code or spelling than the front end gives. Seven give a write a condition that the front end refuses as not implemented, such as an ETag in `If-None-Match`, and about ten want details of a finished upload's parts or checksum.

An independent trial ran two gateways on ten peers for two minutes, with conditional counters, multipart uploads, copies and versions, beside `gc` with no retention. It killed a gateway ten times, and three peers. Nothing that was acknowledged was lost, and nothing that got a 412 took effect.
Buckets with versions, an open upload and a restic repository were the same after `move`, after `import` from peers' folders and into another collection, and after `gc` there.
