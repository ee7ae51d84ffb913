# archive-7106: uploads through two gateways can be refused half way, and keep their space

Status: open.

**Found by.** A test on real processes. It is what [archive-6318](archive-6318.md) has left.

**How it showed.** Two gateways each admit an upload that fits, though both together do not. One gets 403 once the quota is spent, and its chunks keep their space until `gc` frees them.

**Cause.** A gateway knows its own uploads and the stewards' count, which has only the bytes that are stored. An upload of under a tenth of what is left does not wait for a new count either.

**Fix.** None has been tried. Room would have to be reserved where every gateway sees it, and be given back when one dies.

**Cost.** None so far.

**Test.** `TestUploadsThroughTwoGatewaysDoNotFailHalfWay`, which is expected to fail.
