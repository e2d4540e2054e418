/**
 * The TypeScript SDK for Homeward. A {@link Homeward} sends each request until it has a final answer.
 *
 * A bet that was decided is never an error, even if it was rejected: look at its record's outcome.
 * An {@link InDoubtError} means that it may have happened. A {@link HomewardError} means that the call recorded nothing.
 *
 * Every message of the API is under `@kestrel-odds/homeward/v1/FILE`, such as `/v1/market`. Money is a bigint.
 *
 * @module
 */
export { type Cluster, type ClusterNode, loadCluster, type Region } from "./cluster.js";
export { type Failure, HomewardError, InDoubtError, type Key } from "./errors.js";
export { AccountStatus, type Entry, EntryKind, LimitKind, LimitPeriod } from "./gen/homeward/v1/entry_pb.js";
export { type Bet, MarketStatus, Outcome, Reason, type Record, RecordKind, ReleaseCause, Side } from "./gen/homeward/v1/record_pb.js";
export { type CallOptions, type EntryReceipt, Homeward, type Options, type Receipt } from "./homeward.js";
