# For 15 s, `node restart` took two dead stores for lost volumes

**Mended.** No bet was seen to be lost.

## How it showed
An independent test unmounted both stores. As soon as `status` said so, `node restart witness` went ahead, although no shard had every copy.

## Cause
A restart does not wait for volumes that are lost for good. It knows them by a recent listing that lacks them, and a node that could no longer list its store still gave the age of its last listing.

## Fix
A round that fails without listing a shard withdraws that age too.

## Test
`TestAStoreThatCannotBeListedIsNoCopy`.

## Cost
None.
