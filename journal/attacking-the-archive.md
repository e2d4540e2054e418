# An attack on the archive

It was made with the source, on real processes: a 2+2+1 cluster at 1,500 bets a second, with a folder for North and MinIO for South.
No restore claimed more than it had, or mixed two generations.

| Tried | Result |
| --- | --- |
| 26 odd values of `--archive` | No error showed a secret. **Six typos were accepted**, and three of those dropped the endpoint, which means Amazon. Mended |
| 169 changes to a store: each file flipped, shortened, lengthened, removed, or replaced by another | `verify` refused 117. It passed 40 of pieces that were not in use, and 8 removed receipts that had a twin. **It passed 4 replaced receipts.** A receipt now names its shard; one of the same shard may still stand for its twin |
| A salvage from South's old disks | Both stores followed the new generation, and failed the old heads. **But both had all 15,169 records, and the salvage gave up about half with no word of them** |
| One store paused and the other moved away, for 35 s | 52,088 answers, and the audit passed. An empty folder was whole again in about 10 s |
| A full store, for 20 s | 29,793 answers, and a warning that names the disk |
| Two clusters, and both regions of one, in one folder | `verify` asks which cluster, and South refuses the folder |
| Wrong keys, no file of keys, no bucket | Clear errors. The secret was in no log, folder store or status |
| 30 restores killed in their second half | 27 ran again. Three were refused as used, and were not traced |
| 30 killed in their first moments | **15 were refused as used**, since a blank disk had been half formatted. A restore now only locks the folder |
| 43 killed at either end, after that | 41 ran again. Two had already saved their token, and were refused as a finished one is |

**Still open:** neither `salvage` nor `status` reads a store. `salvage` now says so before it asks. With the new generation's receipts
deleted from a copy of the store, all 15,169 records were restored. So a store that loses all of those receipts passes for the older generation, with its older time.

## The promises

22 of 23 plans passed: 11 fresh seeds, both `later-lives`, and nine other scenarios, among them the upgrade from ccb1f64. All ran before the mends of receipts and restores.
`recover-with-loss` with volumes of 64 KiB broke `given-up-disk-is-kept`, as in [the fifth check](fifth-check.md), which found that the rule reads no volumes.

## Fault tests that had changed

Only the first was tried by experiment. The rest were judged from their changes.

| Test | As strict as before? |
| --- | --- |
| `TestACutBackNeedsNoRoomForASecondLog` | **No: the node booted intact, and nothing was cut back.** It now rots a volume and an entry that is not yet packed, and says which shard must be cut back |
| Admission, the SDK's window and the limiter, compared by name | Mostly. Credits have no story of answers in bunches, of a path that shrinks, or of two nodes that share a queue. The SDK's ceiling went with its tests |
| Holdings and totals | Three of four tests of holdings moved. None now shows two shards sharing the room for totals |
| The gateway's unread call, and idleness | Not alone, but with the HTTP/2 server's own tests of the reset and of pings |
| Its forbidden requests, trailers, door and write-off | Yes. The first three now measure memory |
| A backup with a broken chain | Yes for unpacked parts. A packed one may be refused without naming the right entry |
| The slow search of an index | Yes. With too little room for totals it is still expected to fail |
| The runs' old format | Yes for epochs. It no longer checks the format's number, since only one is written |
| The pacer; a repair after a salvage; rot in every copy; an owner that dies before its reply; `catch-up.txt` | Yes |
| `requireNoLedgerInARegion` | It excuses only a shard whose start no running node has, as it must |

`TestRepairsInARowKeepWhatTheFirstSetAside` failed 6 runs of 400. It seems to remove a segment that is only waiting to be deleted. With the disk opened once beforehand, it failed none of 2,100.
