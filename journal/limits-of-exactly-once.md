# What exactly-once cannot cover

This stands.

- **Decision:** the cases below stay outside [the promise](../docs/promises.md).
- **What settled it:** for each there are two runs that give a node the same disk and the same messages, and that need opposite answers.
- **Price:** an operator must keep to the requirements, and reconcile after a salvage or a restore.

A rule can act only on what a node sees. So any rule that is safe in the first run of a row also stops the second, which the promise says must go on. These are arguments. The last column names the search in which Spin finds the first run, where there is one.

| Case | It must refuse | It must go on | Model |
| --- | --- | --- | --- |
| Bad disks in two sites | North and the witness accepted a bet while South was cut off. Both disks were put back, and all restarted | The power was cut before the bet came | `members` with `OLD_ANYWHERE`, `NO_LATE_SNAPSHOT` |
| A sync that lied | The same, but both disks dropped a write that they had confirmed | The same | |
| `recover` over an old disk | The bet's other copy is gone, and no remaining node heard of it | The lost region took no bet | |
| A salvage or a restore | The key's record was among those lost | The key is new | |
| Two copies of a node | A running machine was cloned, memory and all. Each copy reaches one region | There is one, and the other region is dead | `twice` with `NO_REFUSING` |
| A second ledger, on a disk that took no write | Its last entries had been committed, which it could not save | They were a deposed owner's | |
| Entries from before protocol 12 | A cursor or a peer names an index and an epoch of another ledger | It names the same ones, of this ledger | |
| One request id under two accounts or markets | The client changed a field of its retry | Two clients drew the same id | |

## What was narrowed

- **The copy of replaced records.** Built. It may use the room that a repair may, and a node that still cannot make it stops. Those records are nearly always a deposed owner's, so this can cost a full disk its vote for nothing.
- **Old entries.** We built a hash that covers an old entry's data, and dropped it. Sound nodes then stopped for a second ledger on the recorded disks of all four releases before protocol 12.
  A saved state, a witness that has trimmed, and a cursor have only the entry's index and epoch, and every later hash is built on that.
  Sums beside the chain would avoid this, but each replica would have to read its whole old log, from a store if it has evicted it. They could not say which ledger is right, or help a cursor. Those were not built.

[Both have a test](bugs/a-second-ledger-can-pass-for-the-first.md) that is expected to fail.

## What could still be narrowed

- **[An entry that has rotted everywhere](bugs/rotted-in-every-copy.md).** Its records cannot return. A shard now goes on without them, and is rebuilt, for as long as some index covers the entry.

## What should make us decide again

Evidence from outside the cluster, such as clients that send the newest position which they have seen. That would tell the two runs apart in the first four rows.
