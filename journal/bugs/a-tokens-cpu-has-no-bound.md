# Nothing bounds a token's CPU or bandwidth

**Open.** One faulty client can slow every other at the nodes that it calls.

## How it showed
Our own pages admitted it.

## Cause
A node shares out what a token holds, which is memory and connections, and lends credits for its writes. It does not count what a token spends. A large, malformed call holds little, and needs no credit.

## Fix
None for CPU or bandwidth. Revoke the token, or put a balancer that limits rates in front.

| Attempt | Built | Result |
| --- | --- | --- |
| Bound what the kernel has yet to send, with `TCP_NOTSENT_LOWAT` at 64 KiB | Yes | Kept. A client that reads nothing held 2,560 KiB for each connection, and now holds 128 KiB. `TestTheKernelHoldsLittleForAClientThatReadsNothing` shows it |
| Fix the size of the kernel's buffer for receiving | No | It could no longer grow, which would cap a distant wallet's stream. `net.ipv4.tcp_rmem` bounds it |
| A rate for each token | No | One wallet may rightly carry the whole peak, so no default is safe |
| Turns at the CPU for each token | No | Go does not account CPU to goroutines. It needs a queue before parsing, on every bet's path |

## Test
`TestATokenThatOnlyWastesANodesTimeIsHeldBack`, which is expected to fail. It shows that nothing refuses such calls, and does not time the harm.

## Cost
A large answer now takes more writes. A client that stops reading is cut off with less unread than before.
