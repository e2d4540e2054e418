# `books check` took money that was held up for money that was lost

**Mended.** After an outage of over 15 s it said that sound books did not balance, and its page then tells an operator to halt all betting.

## How it showed
An independent test of the books under faults began three checks, and then took South and the witness away for 17 s. Each check waited that out, and exited 1 with `… has not arrived`. The stakes were refunded 2 s later.

## Cause
A gap was called a loss when 15 s had passed. But no length of time shows that: a transfer stays open for as long as an outage, a full disk or a backlog lasts. And the command had two answers where there are three, so one that could not read the cluster also exited 1.

## Fix
A shard's books now give its count of money records, and the number of its oldest open transfer. If a gap stays for 3 s, the check notes the sender's count. Once the sender has closed everything up to that, and two more passes have been read, nothing can come to close the gap, and it is a loss.
Otherwise the verdict is `cannot_tell`, with exit status 2. The 15 s now only bound the wait, and a pass that waits for an owner spends at most one of them.

Not counting the outage's time would have mended the reported case alone. Calling every gap undecided while its sender has anything open would have hidden a real loss under any load.

## Test
`TestMoneyThatIsHeldUpIsNeverCalledLost`, `TestALossIsFoundBesideAnotherShardsTransferThatIsHeldUp`, and `TestOnePennyIsFoundUnderLoad`, which now requires the verdict `not_balanced`.

## Cost
A check with a gap has the owners count their accounts again every 3 s. An owner of protocol 14 gives no numbers, so under load a gap from its shard is `cannot_tell`.
