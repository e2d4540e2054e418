# The cost of a call

2027-01-08. This stands.

- **Decision:** HTTP/2 on the client port is a layer of our own, `internal/transport/h2`, on x/net's Framer and hpack. A plain single call takes no goroutine, and a node with many calls open reads its clients at intervals.
