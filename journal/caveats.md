# An answer with a caveat

**What ships.** A read that is unconfirmed, has a gap, is forked or is unanchored is still delivered. The commands then exit with 9, and in Go the answer comes with a `client.Caveat` as its error.
[One function](marks.md) decides for both.

## The problem

With three members of a cohort down, `get` and `restore` wrote an outdated revision, printed a warning and exited with 0. Scripts do not read warnings, so a nightly mirror took the old revision for the newest.
In Go the same facts were four fields of the result, and the package's own example looked at none of them.

## Options

| option | verdict |
|---|---|
| Make every read strict. | A block with a gap could never be read again by default, and that is when an archivist needs what is left. |
| Keep exit code 0, and add a flag that asks for 9. | Those who know to give it already use `--strict`. |
| **Deliver, and exit with 9.** | Chosen. `set -e` stops, and the bytes are there for whoever decides that they will do. |
| In Go, a method or one more field on the result. | As easy to overlook as the fields were. |
| In Go, a third result. | Every caller stops compiling, and most would write `_`. |
| In Go, bytes that only an accessor gives out. | It breaks every caller, also those whose reads never have a caveat. |
| **In Go, an error beside the answer,** as `io.Reader` has. | Chosen. Old programs compile, and fail in just the cases in which they were wrong. |

The gateway, the commands and the lab pass caveats on by other means. They ask once for a client that allows them, so that no call has to remember an option.

## What it costs

A read during a handover, or with three members slow, now fails a careless caller though its answer was most likely the newest. It takes no more time or messages.
An empty list in JSON still exits with 4 if it may lack something, since with `--allow-unconfirmed` it would have no item in which to say so.

## The gateway refuses too

At first the gateway put a caveat in headers, and was strict only for `rclone`. In an outage `wget` then put an outdated file over a newer copy, and exited with 0. Few callers read headers, so such an answer now gets 503 unless the request allows it.

| option | verdict |
|---|---|
| Make every read strict | An outage costs each request its whole timeout, and the refusal can name no revision. |
| Judge the ordinary read | Three members that are some tens of milliseconds late cause a 503. |
| **Judge the ordinary read, and try a strict one for 2 s before refusing** | Chosen. A confirmed read costs nothing more, and the refusal links to what is proven. |
