# `checkOnly` passed a market that it could not read

**Mended.** A long list of markets could then be left half made.

## How it showed
A review of the code found it.

## Cause
The check read the node's own replica, and took an undecided read, or a replica that was behind, to mean that the market did not exist.

## Fix
With `checkOnly`, [now `CheckMarkets`](lists-of-markets.md), it asks the owners, and is undecided unless each answers. A real creation still only looks at the node's replica first, since the owners then judge each market, and its error says if others may have been made.

## Test
`TestCheckOnlyPassesNoMarketThatItsOwnerHasNotRead`.

## Cost
A round trip to the owners for each batch that is only checked.
