# S3

awscli, restic and rclone all got 405 when they wrote, so an archive had to change its tools to use us.

## The front end

We use versitygw's, which parses requests and checks signatures, signed chunks and trailing checksums. In a trial, both forks of gofakes3 accepted damaged uploads.
It brings about fifty modules, so `lanternpost-s3` is a program of its own.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Where is the list of keys? | Nowhere: a key is a block's name, and a listing is the [catalogue](catalogue.md)'s. | An index in blocks would make every write a race between gateways. [Shelves](catalogue.md#large-networks) bound the cohorts that it asks. |
| How does a key of 1,024 bytes fit a name? | It is escaped so that order is kept, and only its tail past 380 bytes is hashed. | A hash of the whole key would lose the order. |
| Where are the bytes? | Up to 16 KiB are in the object's block. More go in chunks, which are written first, so the object appears in one write. | |
| Who frees chunks? | `gc`, as for folders. A chunk belongs to one key, and a large write first leaves a tombstone there, so that an abandoned one can be found. | Sharing chunks between keys would make a copy free, but a sweep would then have to fence off every writer at once. |
| What is a version? | A revision. Removing one states the current version again, with a note of which is gone. | A list of versions in the newest revision would grow without limit. |

## What went wrong

- Five clients that removed versions of one key at once got 503s, since a conditional write that is overtaken cannot tell whether it took effect. So did uploads to one key that were completed together. A gateway now has all its conditional changes to a key take turns. It does not repeat an overtaken write, which may have been read already. Across gateways the 503 remains, and clients retry it.
- A repeated `CompleteMultipartUpload` was answered with the first one's object, even if it named other parts.
- Listings of versions and of uploads stopped at the end of a page of names.
- An upload of one empty part was saved with an empty blob, which no reader accepts. It got a 200, and then every listing of its bucket got a 500.
- Eight large bodies were stored at a time, to bound memory. So one suspended awscli, with ten parts under way, held up all others for good. Uploads now share one window of chunks, in which a silent client has no place.
- We took `aws-chunked` out of every `Content-Encoding`, as ceph/s3-tests wants. That was a wrong guess: the front end drops it where the body was sent so, and its tests want it kept otherwise.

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

We ran `test_s3.py` and `test_headers.py` of ceph/s3-tests with no retries, and 90 s for each test. We left out those marked as failing on AWS, and as being of signatures of version 2, IAM, encryption, logging, lifecycle or cloud tiers. That leaves 488, of which 243 pass.
By their names, 192 of those are of ACLs, owners, policies, anonymous access, CORS, POST or locks. Of the other 296, 221 pass. Most of the 75 that fail need an ACL or a second user after all, or expect another error code or spelling than the front end gives. Seven give a write a condition that the front end refuses as not implemented, such as an ETag in `If-None-Match`, and about ten want details of a finished upload's parts or checksum.

An independent trial ran two gateways on ten peers for two minutes, with conditional counters, multipart uploads, copies and versions, beside `gc` with no retention. It killed a gateway ten times, and three peers. Nothing that was acknowledged was lost, and nothing that got a 412 took effect.
Buckets with versions, an open upload and a restic repository were the same after `move`, after `import` from peers' folders and into another collection, and after `gc` there.
