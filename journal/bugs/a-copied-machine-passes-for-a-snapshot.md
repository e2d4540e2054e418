# A machine that was replaced by a copy of itself passes for a snapshot, once it is restarted

**A limit.** It takes two old disks at once, in different sites. Erase the disk of a machine that you have replaced.

## How it showed
It was left when [replaced machines](a-replaced-machine-votes-again.md) lost their votes. The witness is replaced by a copy of its disk, and North and the copy accept a bet without South.
North's disk then goes back. The old witness is restarted, by hand or by a power cut, before any peer has refused it, and only it is in reach. The bet is lost, and its key is decided again.

## Cause
A machine knows that it was replaced by one of [two signs](../a-replaced-disk.md): the other disk has another lineage, or peers have refused this one's boot. This machine has neither.

Take a second history. There is one witness, whose disk is put back to the same copy, and North has merely restarted before any bet came. Every disk in reach then holds the same as in the first history, and every message is the same.
In the second, the shards [promise to go on by themselves](../../docs/promises.md#while-a-safe-majority-can-talk). So no rule can stop the first, unless it also calls an operator whenever a snapshot is put back while other nodes restart.

The old machine is therefore a disk that comes back old, at the moment when its peers hear it. That is covered unless another site has a bad disk just then.

## Test
`TestACopiedMachineThatIsRestartedByHandLosesNoBet`, which is expected to fail. `model/check.sh replaced COPY_BY_HAND` prints a second ledger.

## Cost
None for a replacement that begins with an empty disk.
