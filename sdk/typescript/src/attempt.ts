import type { DescMethodUnary, Message } from "@bufbuild/protobuf";
import type { Item } from "./items.js";

/** A node answers every request within a few seconds, so an older attempt has been lost. */
export const attemptTimeoutMs = 10_000;

/**
 * One sending of a call to one node, and the way back. It is told how it ended just once, and never before its sending has returned.
 * It is no promise, since every object that lives as long as a bet does must be copied by the garbage collector.
 */
export interface Attempt {
  readonly method: DescMethodUnary;
  readonly request: Message | Item;
  /** Takes a message of the method's output. */
  answered(response: Message): void;
  failed(error: Error): void;
}
