# Stores: a copy of the ledger that outlives the nodes

**This stands.** Each region's replicas copy their volumes, and every 15 s the entries since, to a folder or a bucket. Files are named by their hashes, and the log says nothing of stores.
Its price: each record is uploaded twice, as a piece and in its volume, and only the operator can let pieces expire.
