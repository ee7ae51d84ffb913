# Watching a collection

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has:** `watch`, which needs no key, reads the orders in each daily round, checks a ninetieth of the files, and tells by mail or hook.

## The problem

The retention and `check` protect only an owner who runs `orders` and `check`. A trial of the product as a library would use it found nothing that did so unasked.

## Spreading the check

| option | why not |
|---|---|
| The whole collection every 90 days | Members would read all of it in one day, and a lost manifest would wait for up to 90. |
| Some folders each day | One folder may be nearly all of a collection. |
| Files by the hash of their paths | Small files share packs of about 256 KiB, so a pack of 20 files would be checked about 18 times in a cycle (calculated). |
| **Files by the hash of their pack or top chunk, in 90 shares** | Chosen. Every round reads the indexes, which also checks those daily. One very large file is checked in one day. |

A collection of up to 1,000 blocks is checked whole, since a ninetieth of it would save nothing worth a wait of months.

Our first rule was that a share stays due until a pass has no doubts. But a gap is a doubt until its owner acts, so after 90 days the members would have read everything every day. Now the turn moves on, such shares queue, and a round takes eight of them. The queue is itself an alert, so nothing is called well before it is empty.

## Telling

An order counts as told only once every address has taken the message. So a broken address repeats an alert, and loses none. A hook's redirect is a failure, since a POST that is sent on to a login page would otherwise get 200.

`wneessen/go-mail` sends the mail, and brings no module that the program lacked. Hooks are one POST. We did not try a library for many chat services, since every peer runs this program, and the quick tests are mostly compiling.

## Not done

`watch` does not remember which folders there were, so it misses one that the recovery key erases between two rounds. It checks only the newest revision of each name.
