# With a region dead, a bet that was shed waited out its relay

**Mended.** A bet that one node passed to another could wait 2.5 s longer than the rest.

## How it showed
In one run of `drill region-loss --funded` a bet waited 2,867 ms, the markets that stayed had a p99 of 509 ms, and recovery took 0.89 s. Those are the usual figures with 2.5 s, or 0.5 s, added. That run's logs were not kept, so its cause is inferred.

The simulator gave the same pattern. It had three nodes a region and 2,000 funded bets a second, which entered at any node. North died, and 400 ms later the data from one node to its neighbours was held up for 280 ms. Eight bets then waited 2.6 s. Pausing that node instead, for up to 450 ms, cost 1.1 s at most.

## Cause
The node sent its frames round by the third, and judged that path narrow. A narrow path sheds bets and debits. A debit was relayed again after 500 ms. A bet was not, since its client would try the other region.

## Fix
Whatever can be shed is relayed again after 500 ms. The longest wait of that run fell to 0.6 s.

## Test
`TestARelayedBetOrDebitIsSentAgainUntilItIsAnswered`.

## Cost
A replica that holds a relayed bet for long gets up to four copies. The line's windows bound how many bets that can be.

A bet may still be shed twice: other lengths of the same stall gave waits of up to 1.4 s. We did not find which rule calls that path narrow.
