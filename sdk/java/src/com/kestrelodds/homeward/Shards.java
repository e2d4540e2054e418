package com.kestrelodds.homeward;

/**
 * Repeats the cluster's own hash, which is XXH3 of 64 bits and part of its stored format. A wrong
 * result would cost only a hop. So it covers just the names that are valid: ASCII, and of 1 to 64 bytes.
 */
final class Shards {
  static final int NONE = -1;
  /** A name follows its home and a dot. */
  private static final int NAME_AT = "north.".length();
  private static final int MAX_NAME_BYTES = 64;
  /** The first 64 bytes of XXH3's secret, as little-endian words. */
  private static final long[] SECRET = {
      0xbe4ba423396cfeb8L, 0x1cad21f72c81017cL, 0xdb979083e96dd4deL, 0x1f67b3b7a4a44072L,
      0x78e5c0cc4ee679cbL, 0x2172ffcc7dd05a82L, 0x8e2443f7744608b8L, 0x4c263a81e69035e0L,
  };

  private Shards() {}

  /** Returns the shard of a market or a funded account, counting from North's first, or else NONE. */
  static int of(String id, int perHome) {
    int length = id.length() - NAME_AT;
    if (perHome <= 0 || length <= 0 || length > MAX_NAME_BYTES) {
      return NONE;
    }
    return Region.homeOf(id).ordinal() * perHome + (int) Long.remainderUnsigned(hash(id, length), perHome);
  }

  /** Reads a name such as north/7. */
  static int named(String name, int perHome) {
    if (!name.matches("(north|south)/\\d{1,6}")) {
      return NONE;
    }
    int number = Integer.parseInt(name.substring(NAME_AT));
    return number >= perHome ? NONE : (name.startsWith("south") ? perHome : 0) + number;
  }

  private static long hash(String id, int length) {
    if (length <= 3) {
      long packed = read(id, 0, 1) << 16 | read(id, length >> 1, 1) << 24 | read(id, length - 1, 1) | length << 8;
      long keyed = packed ^ SECRET[0] & 0xffffffffL ^ SECRET[0] >>> 32;
      return shifted(shifted(keyed * 0xc2b2ae3d27d4eb4fL, 29) * 0x165667b19e3779f9L, 32);
    }
    if (length <= 8) {
      long multiplier = 0x9fb21c651e98df25L;
      long keyed = (read(id, 0, 4) << 32 | read(id, length - 4, 4)) ^ SECRET[1] ^ SECRET[2];
      long mixed = (keyed ^ Long.rotateLeft(keyed, 49) ^ Long.rotateLeft(keyed, 24)) * multiplier;
      return shifted((mixed ^ (mixed >>> 35) + length) * multiplier, 28);
    }
    if (length <= 16) {
      long low = read(id, 0, 8) ^ SECRET[3] ^ SECRET[4];
      long high = read(id, length - 8, 8) ^ SECRET[5] ^ SECRET[6];
      return avalanche(length + Long.reverseBytes(low) + high + folded(low, high));
    }
    long inner = length > 32 ? mix(id, 16, 4) + mix(id, length - 32, 6) : 0;
    return avalanche(length * 0x9e3779b185ebca87L + mix(id, 0, 0) + mix(id, length - 16, 2) + inner);
  }

  /** Returns bytes of the name, in little-endian order. */
  private static long read(String id, int at, int bytes) {
    long value = 0;
    for (int i = bytes - 1; i >= 0; i--) {
      value = value << 8 | id.charAt(NAME_AT + at + i) & 0xff;
    }
    return value;
  }

  private static long mix(String id, int at, int word) {
    return folded(read(id, at, 8) ^ SECRET[word], read(id, at + 8, 8) ^ SECRET[word + 1]);
  }

  /** Java 17 has only the signed high half of a product. */
  private static long folded(long a, long b) {
    return a * b ^ Math.multiplyHigh(a, b) + (a >> 63 & b) + (b >> 63 & a);
  }

  private static long avalanche(long sum) {
    return shifted(shifted(sum, 37) * 0x165667919e3779f9L, 32);
  }

  private static long shifted(long value, int by) {
    return value ^ value >>> by;
  }
}
