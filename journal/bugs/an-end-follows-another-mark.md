# After a recovery, a stop's end mark vouched for a reopen that was still running

**Mended.** That `market reopen --all` could then open markets after the next `suspend --all` had succeeded.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed
In a test of the SDK. A `suspend --all` had left its [mark](running-reopen-undoes-suspend-all.md), and its second sweep was waiting for a shard.
A `recover --accept-loss` gave that mark up, and a new reopen's took its position. The stop finished, and marked its end just after it. The next stop found the marks quiet, and so stopped no reopen.

## Cause
An end named only the position that it had to get. [The check for a recovery](a-recovery-gives-up-marks.md) saw none, since both marks were of the new era.

## Fix
An end's request id is made from that of the mark which it must follow. After any other it is void.

## Test
`TestTheEndOfAStopWhoseMarkWasGivenUpVouchesForNoReopen`.

## Cost
An earlier program's ends are not believed, so the next `suspend --all` after one renews every suspension a second time. An earlier program still believes any end that has its position.
