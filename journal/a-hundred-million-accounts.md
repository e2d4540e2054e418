# A hundred million accounts

**Stands.** Accounts stay in memory, in a table that never copies itself, and their checkpoints are folded and loaded as streams, in the format that they had.
A node with 50 million peaked at 6.5 GiB, and was ready 13 to 21 s after a kill. `f1015449` allowed 10 million a home, and by its own figures would have needed 13 GiB and 33 s.
The price is a slot whose length depends on its name, reached through `unsafe`, and a fold of fresh checkpoints that costs nearly twice as much.

## The problem

At `f1015449`, deposit 5,874,305 of a shard copied its slice of accounts on the loop, and held every bet for 442 ms. A boot held all of a shard's states at once, and took the shards in turn.
A fold held its inputs and its output. `books check` added up 8.4 million accounts in one turn of 78 ms, and dropping a draft looked at every market.

## Each change, by itself

| Change | Before | After |
| --- | --- | --- |
| Extendible hashing with parts of 32 KiB, and slots in chunks | A growth step in proportion to the accounts | One part's 3,000 cells. No 500 openings allocate 1 MiB |
| The name inside the slot | Three cache misses that depend on each other | Two. A lookup among 8.4 million takes 195 ns, in groups of 32 |
| Testing a part's pointer for nil by hand | 270 ns for that lookup | 195 ns. The compiler's own test reads the part's first cache line, which is one more miss |
| Folds list accounts in the order of their hashes | 60 ms and 9.8 MB for four states of a shard of 250,000, beside the states themselves | 28 ms and 2 MB at any size, if the inputs are folds. **112 ms** if they are checkpoints, which must be sorted first |
| Loading as a stream, and shards side by side | 5 s for 8.4 million | 1.9 s, on one core for each shard |
| The books are added up a step in each turn | One turn for each shard's accounts | With 50 million, about 200 turns, most of 1 to 4 ms |
| A heap over 2 GiB grows by 2 GiB or a quarter, and no longer doubles | | Not measured by itself. The live heap was about 4.5 GiB |
| A checkpoint reuses its buffers | 800 page faults in its turn | Few or none |

Checkpoints are not sorted on the loop, so the first fold pays for it in the background. The format did not change, since the order of its accounts was always free. That lets nodes of protocol 13 copy these runs.
It needs the size of the accounts before them, so a fold merges twice: once to measure, and once to write. A large fold by an earlier build is sorted in memory, once.

## What failed, or was not built

- **256 tables that each double** (not built). Hashes are even, so they all fill at nearly the same moment, and several of 2 ms would fall in one turn. Splits of fixed parts bunch too, but each is a hundredth of that.
- **Asking the scheduler for more time while the books are counted** (built, `59694fd2`). It then gave each shard all that it allows a replica which is behind, and every turn took 16 to 20 ms for a second.
- **Running totals** for the books would be free, and would check nothing.
- **Paging accounts from the disk** (not built). Followers need each account to apply a record, and a new owner would meet a cold cache in a failover.

## What is not shown

The aim was that no turn passes 25 ms while accounts are opened. With 50 million, 692 of 125,000 did, and 7 passed 100 ms. The machine was shared, with up to 17% of its time stolen, and the node had two cores for its loop, its merges and its gateway.
A run of 5 million measured the loop's own CPU in each long turn: 3 to 9 ms, in turns of 25 to 88. The large run did not, so it may hide a cause of its own. Repeat it on a quiet machine.
We did repeat it, at 120,000 accounts a second, but on four cores of a machine that was as busy. 1,439 of 57,754 turns passed 25 ms. None used that much of the loop's own CPU: the most was 23 ms, and 17 with 5 million accounts.
That leaves out the loop's workers. A saturated turn may by design serve for 12 ms and then finish a replica in 9 more, so the aim has little slack even with cores of its own.
No run had bets, or accounts with limits. After a long day of bets each run repeats the accounts that changed in it, and a boot reads every copy, at about 200 ns.

A checkpoint still encodes up to 32,000 accounts in one turn, or eight times that if the index is behind. That is bounded, and it is the longest step that is left.

## When to decide again

At several hundred million accounts on a node, or if the reserve of 512 bytes of disk for each, which is 24 GiB at 50 million, comes to matter.
