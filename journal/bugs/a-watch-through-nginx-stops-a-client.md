# Behind nginx, one unready node stopped stock gRPC clients

**Mended.** Half of them sent nothing while a region was emptied or cut off.

## How it showed
An independent test of clients called through the shipped nginx with the shipped gRPC settings. After `region empty`, 6 of 12 clients timed out on every bet.

## Cause
A client's watch of health went to one node, and its library took that node's `NOT_SERVING` for the proxy's.

## Fix
nginx answers the watch itself with `UNIMPLEMENTED`, which libraries take for healthy. HAProxy sends it only to ready nodes, and held.

## Test
`TestBehindNginx`, in "no node's health is taken for the proxy's".

## Cost
Through nginx, health can be checked but not watched.
