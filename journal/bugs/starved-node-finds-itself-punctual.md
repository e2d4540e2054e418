# A starved node found itself punctual

**Mended.** With one region running a tenth of the time, bets waited 11.5 s, though the other region and the witness were well.

## How it showed
On real nodes at the peak. They stepped aside after 1, 4 and 8.7 s. The simulator stops nodes only between turns, so the matrix passed.

## Cause
A node measured its starvation by how late its turns began. But a starved node has a backlog, so it is always stopped inside a turn, and then begins the next on time.

## Fix
Whatever a turn takes beyond 60 ms counts as lateness (`core/node/node.go`: `Serve`).

## Test
`TestANodeThatIsAlwaysStoppedInTheMiddleOfATurnFindsItselfSlow`.

## Cost
A node whose turns are all long, for any reason, gives up its shards.
