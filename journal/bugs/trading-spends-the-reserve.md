# A trading token could spend the reserve

**Mended.** With the disks full, a flood of changes of status that changed nothing exhausted them, and then no suspension or owner read worked.

## How it showed

On disks of 64 MiB, 18,500 suspensions of markets that did not exist left the shard with no owner. A real suspension was still undecided after 30 s.

## Cause

Every change of status was let into the reserve, so that an operator could stop a flood. But a token can send any number of them.

## Fix

While the disks are full, an owner has a ration (`shard/space.go`). A change that stops a market is always taken. Each market's suspension may be renewed twice, so that `suspend --all` still ends. So is [its mark](running-reopen-undoes-suspend-all.md) taken, unless the newest is one already.
All other changes, reopens among them, share 1,024 for each shard. Beyond that they are `resource_exhausted`, as bets are. The ration starts afresh when bets are taken again.
The reserve [grows with the markets](many-markets-spend-the-reserve.md), so that it has room for all that.

## Test

`TestIdleChangesOfStatusLeaveTheReserveForSuspensions` in `internal/server/host`.

## Cost

After such a flood, a reopen waits for room on the disks, and so does a third renewal of one market. No bet could be placed until then anyway. Each replica that becomes the owner has a ration of its own.
