# Hostile clients

2027-01-04

- **Decision:** every byte that a client holds is charged to its token, which may hold only in proportion to what it leaves free. Callers without a token share a pool that evicts.
- **The number:** three attacks took a node to 6 to 8 GiB. It now grows by under 150 MiB in each.
- **Price:** one more copy of each message, and the costs are estimates that must be kept true.
