import {
  create,
  type DescField,
  type DescMessage,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  ScalarType,
  toBinary,
} from "@bufbuild/protobuf";
import { HomewardError } from "./errors.js";

/**
 * Copies a request, so that every attempt has the same terms whatever the caller does with its own.
 * One that cannot be encoded fails here, where it is known not to have been sent.
 */
export function snapshot<I extends DescMessage>(schema: I, init: MessageInitShape<I>): MessageShape<I> {
  try {
    return fromBinary(schema, toBinary(schema, create(schema, init)));
  } catch (error) {
    throw new HomewardError("invalid", (error as Error).message);
  }
}

/**
 * Refuses what encoding would drop or round, in a write that the compiler has not checked.
 * A release whose amount was misspelt, or null, would otherwise release all that is left.
 */
export function requireExact(schema: DescMessage, init: object): void {
  for (const [name, value] of Object.entries(init)) {
    const field = schema.fields.find(({ localName }) => localName === name);
    const saysNothing = value === undefined || value === "";
    const isOfKeyOrMessage = name === "kind" || name.startsWith("$");
    if (field !== undefined && value !== undefined) {
      for (const item of Array.isArray(value) ? value : [value]) requireExactValue(field, item);
    } else if (!saysNothing && !isOfKeyOrMessage) {
      throw new HomewardError("invalid", `${schema.name} has no field ${name}`);
    }
  }
}

function requireExactValue(field: DescField, value: unknown): void {
  const is64Bits = field.scalar === ScalarType.INT64 || field.scalar === ScalarType.UINT64;
  if (field.message !== undefined) {
    requireExact(field.message, value ?? {});
  } else if (is64Bits && !isExactInteger(field, value)) {
    throw new HomewardError("invalid", `a number cannot hold 64 bits: give the ${field.localName} as a bigint`);
  } else if (value === null) {
    throw new HomewardError("invalid", `${field.localName} is null: give it a value, or leave it out`);
  }
}

/** Money is never a number, however small, so that a program fails at its first bet and not at its first large one. */
function isExactInteger({ localName }: DescField, value: unknown): boolean {
  if (typeof value === "number") return Number.isSafeInteger(value) && localName !== "stake" && localName !== "amount";
  return typeof value === "bigint" || (typeof value === "string" && /^\d+$/.test(value));
}
