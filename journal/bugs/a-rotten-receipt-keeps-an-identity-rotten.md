# Rot in a store's identity and its first receipt stopped all uploads for good

**Mended.** `status` showed the failure, and the store counted as no copy.

## How it showed
A test flipped a bit of each on the disk of a real MinIO.

## Cause
An identity that cannot be read is replaced only if a receipt can. Only the first was tried, and no receipt is written meanwhile.

## Fix
Any of the region's receipts will do.

## Test
`TestAnIdentityIsRepairedAlthoughAReceiptHasRottedToo` and `TestABitThatFlipsOnAnS3ServersDiskIsRepairedInEachKindOfObject`.

## Cost
None.
