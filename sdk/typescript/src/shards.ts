// Repeats the cluster's own hash, which is XXH3 of 64 bits and part of its stored format. A wrong
// result would cost only a hop. So it covers just the names that are valid: ASCII, and of 1 to 64 bytes.

const maxNameBytes = 64;
/** A hash takes microseconds, and most bets are on a few markets. The cache is emptied when it has this many. */
const maxCached = 1 << 16;

/** The first 64 bytes of XXH3's secret, as little-endian words. */
const secret = [
  0xbe4ba423396cfeb8n,
  0x1cad21f72c81017cn,
  0xdb979083e96dd4den,
  0x1f67b3b7a4a44072n,
  0x78e5c0cc4ee679cbn,
  0x2172ffcc7dd05a82n,
  0x8e2443f7744608b8n,
  0x4c263a81e69035e0n,
] as const;

/** Names the shard of each market or funded account, as a status does. */
export class Shards {
  private readonly cache = new Map<string, string>();

  constructor(readonly perHome: number) {}

  /** Returns a name such as north/7, or "" for an id that no shard has. */
  of(id: string): string {
    let shard = this.cache.get(id);
    if (shard !== undefined) return shard;
    const name = Buffer.from(id.slice("north.".length), "latin1");
    if (this.perHome === 0 || name.length === 0 || name.length > maxNameBytes) return "";
    shard = `${id.startsWith("south.") ? "south" : "north"}/${hash(name) % BigInt(this.perHome)}`;
    if (this.cache.size === maxCached) this.cache.clear();
    this.cache.set(Buffer.from(id).toString(), shard); // A copy, since an id may be a slice that keeps a long text alive.
    return shard;
  }
}

function hash(name: Buffer): bigint {
  const { length } = name;
  const size = BigInt(length);
  if (length <= 3) {
    const packed = (name.readUInt8(0) << 16) | (name.readUInt8(length >> 1) << 24) | name.readUInt8(length - 1) | (length << 8);
    const keyed = BigInt(packed >>> 0) ^ BigInt.asUintN(32, secret[0]) ^ (secret[0] >> 32n);
    return shifted(word(shifted(word(keyed * 0xc2b2ae3d27d4eb4fn), 29n) * 0x165667b19e3779f9n), 32n);
  }
  if (length <= 8) {
    const multiplier = 0x9fb21c651e98df25n;
    const keyed = ((BigInt(name.readUInt32LE(0)) << 32n) | BigInt(name.readUInt32LE(length - 4))) ^ secret[1] ^ secret[2];
    const mixed = word((keyed ^ rotated(keyed, 49n) ^ rotated(keyed, 24n)) * multiplier);
    return shifted(word((mixed ^ ((mixed >> 35n) + size)) * multiplier), 28n);
  }
  if (length <= 16) {
    const low = name.readBigUInt64LE(0) ^ secret[3] ^ secret[4];
    const high = name.readBigUInt64LE(length - 8) ^ secret[5] ^ secret[6];
    const swapped = Buffer.alloc(8);
    swapped.writeBigUInt64LE(low);
    return avalanche(size + swapped.readBigUInt64BE() + high + folded(low, high));
  }
  const mix = (at: number, first: bigint, second: bigint) =>
    folded(name.readBigUInt64LE(at) ^ first, name.readBigUInt64LE(at + 8) ^ second);
  const inner = length > 32 ? mix(16, secret[4], secret[5]) + mix(length - 32, secret[6], secret[7]) : 0n;
  return avalanche(size * 0x9e3779b185ebca87n + mix(0, secret[0], secret[1]) + mix(length - 16, secret[2], secret[3]) + inner);
}

const word = (x: bigint) => BigInt.asUintN(64, x);
const shifted = (x: bigint, by: bigint) => x ^ (x >> by);
const rotated = (x: bigint, by: bigint) => word(x << by) | (x >> (64n - by));
const folded = (a: bigint, b: bigint) => word(shifted(a * b, 64n));
const avalanche = (sum: bigint) => shifted(word(shifted(word(sum), 37n) * 0x165667919e3779f9n), 32n);
