import { WireType } from "@bufbuild/protobuf/wire";

const slabBytes = 16 << 10;
const maxVarintBytes = 10;

/**
 * Writes protobuf messages one after another into shared slabs. The library's writer gives each
 * message a buffer of its own, outside the heap, and to allocate and collect that costs more than the encoding.
 */
export class Writer {
  private slab = Buffer.allocUnsafe(0);
  /** Where the message that is being written began. */
  private start = 0;
  private at = 0;

  /** Takes any whole number from 0 to 2^53. */
  varint(value: number): void {
    this.makeRoom(maxVarintBytes);
    for (; value > 0x7f; value = Math.floor(value / 0x80)) this.slab[this.at++] = (value & 0x7f) | 0x80;
    this.slab[this.at++] = value;
  }

  /** The value must fit in 64 bits, with or without a sign. */
  integer(field: number, value: number | bigint): void {
    this.varint((field << 3) | WireType.Varint);
    const small = Number(value);
    if (small >= 0 && small <= Number.MAX_SAFE_INTEGER) {
      this.varint(small);
      return;
    }
    this.makeRoom(maxVarintBytes);
    let rest = BigInt.asUintN(64, BigInt(value));
    for (; rest > 0x7fn; rest >>= 7n) this.slab[this.at++] = Number(rest & 0x7fn) | 0x80;
    this.slab[this.at++] = Number(rest);
  }

  text(field: number, value: string): void {
    const opened = this.open(field);
    this.makeRoom(3 * value.length);
    let ascii = 0;
    for (; ascii < value.length && value.charCodeAt(ascii) < 0x80; ascii++) this.slab[this.at + ascii] = value.charCodeAt(ascii);
    this.at += ascii === value.length ? ascii : this.slab.write(value, this.at);
    this.close(opened);
  }

  raw(bytes: Uint8Array): void {
    this.makeRoom(bytes.length);
    this.slab.set(bytes, this.at);
    this.at += bytes.length;
  }

  /** Begins a field that has a length, and returns what `close` takes. */
  open(field: number): number {
    this.varint((field << 3) | WireType.LengthDelimited);
    this.varint(0);
    return this.at - this.start;
  }

  /** One byte was left for the length. If it needs more, the field moves up. */
  close(opened: number): void {
    const length = this.at - this.start - opened;
    if (length <= 0x7f) {
      this.slab[this.start + opened - 1] = length;
      return;
    }
    const body = Buffer.from(this.slab.subarray(this.at - length, this.at));
    this.at -= length + 1;
    this.varint(length);
    this.raw(body);
  }

  finish(): Uint8Array {
    const message = new Uint8Array(this.slab.buffer, this.slab.byteOffset + this.start, this.at - this.start);
    this.start = this.at;
    return message;
  }

  private makeRoom(bytes: number): void {
    if (this.at + bytes <= this.slab.length) return;
    const begun = this.slab.subarray(this.start, this.at);
    this.slab = Buffer.allocUnsafe(Math.max(slabBytes, 2 * (begun.length + bytes)));
    this.start = 0;
    this.at = begun.copy(this.slab);
  }
}
