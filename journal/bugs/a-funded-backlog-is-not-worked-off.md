# A backlog of funded bets is not worked off

**Open.** After a burst that is beyond its capacity, a funded cluster can stay behind for as long as its load lasts. No answer is wrong, and no money is lost.

## How it showed
`homeward drill big-day --funded --accounts 16000000` had longest waits of 87, 85 and 123 s on one machine of 32 cores, and 126 s on separate ones. [The table](../where-the-time-goes.md#the-funded-day).

## Cause
The calm already takes 25 of the 32 cores, so a burst leaves 700,000 bets behind, and only about 30,000 a second are worked off.
Most of those can only be rejected by then, since their deadline was 5 s and the hot market has closed. Yet each costs more than a bet that is accepted: a debit, the rejection, and a refund.
While a region catches up or is rebuilt, 77,000 to 110,000 are decided a second, which is no more than the calm brings.

Refused calls that came back twice a second made it worse. [That is mended](../asking-back.md).

## Fix
Not made. The market's owner could reject such a bet with no debit, as it aborts one for a resolve, and the sweeper would refund any debit of an earlier attempt.
That changes what the pages promise, since an excluded customer is always told so. It also needs a protocol, a change to the audit and to `books check`, and one to `model/funds.pml`. We have not measured what it would gain.

Even so, a burst would only be served in time if a funded bet cost under half of what it does.

## Test
`TestAFundedBetThatIsAlreadyTooLateIsNotDebited` shows the needless debit, and is expected to fail. The backlog itself takes a large machine and seven minutes, so CI does not play it.
