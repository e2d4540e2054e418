# A starved relay was kept beside one that was well

**Mended.** While a link was cut, frames could go on by way of a node that had become starved. Bets then took up to 700 ms, although sound nodes were a majority.

## How it showed
`2+2+3/one-way-cut@witness:north/starved@south-2` had a p99 of 623 ms in one seed of sixteen.

## Cause
The witness reached North by way of `south-2`. A relay was left only once it had been late for 300 ms on end, and a starved node runs every 200 ms. So each of the witness's
acknowledgements waited for that node's next turn. North then found its frames to the witness overdue now and then, and sent one append for each such wait.
The relay was kept in each of the four seeds that we looked at, though p99 seldom showed it.

## Fix
A relay that says that it is starved is left, if the best other one is well.

## Test
`TestAStarvedRelayIsLeftForOneThatIsWell`.

## Cost
One more change of path, which sends the frames that are kept again.
