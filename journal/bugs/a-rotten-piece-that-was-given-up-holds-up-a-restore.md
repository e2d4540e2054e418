# A rotten piece of a history that was given up holds up a restore

**Open.** A restore from that store refuses, and names entries beyond the end of the log. To give those up loses nothing, but the operator cannot know that.

## How it showed
The changes of protocol 15 dealt the simulator's timings anew, and seed 42 of `TestStoresThatHangForgetAndLie` then failed. A salvage gives up north/0's entry 11, and a piece with entries 6 to 11 rots. The store has every record that a client saw, yet reading it asks for `--give-up 'north/0:113-'`. Twelve more simulated seconds changed nothing.

## Cause
The piece ends off the kept chain. Only its entries' epoch shows that it is of the generation that was given up, and those cannot be read. So it may be a rival history, and `beyondGaps` in `storage/copies` doubts it.
No node mends it, since none has those entries, and nodes delete nothing. At `88e2db18`, seeds 70, 381 and 382 of 400 end in such a refusal too.

## Fix
None was tried. A generation's summary could name the heads that its salvage gave up, or the refusal could name the file, and say that it lies before the salvage.

## Test
`TestARottenPieceThatWasGivenUpHoldsUpNoRestore` builds such a store by hand. It goes on with the doubt given up, and still requires every entry.
The mark was at first on that seed, which stopped missing when the timings were dealt anew again. `TestStoresThatHangForgetAndLie` now excuses no seed, so a later change may bring this bug back there.

## Cost
One more flag for the operator, who may think that bets were lost.
