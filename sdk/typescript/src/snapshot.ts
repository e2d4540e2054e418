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

/** Copies a request's own properties, and the fields that it inherits, such as a class's getters. A spread would drop those. */
export function fieldsOf<Init extends object>(schema: DescMessage, init: Init): Init {
  const given = schema.fields.filter(({ localName }) => localName in init);
  return { ...init, ...Object.fromEntries(given.map(({ localName }) => [localName, Reflect.get(init, localName)])) };
}

/**
 * Refuses what encoding would drop or round, in a write that the compiler has not checked.
 * A release whose amount was misspelt, or null, would otherwise release all that is left.
 */
export function requireExact(schema: DescMessage, init: object, kind?: number): void {
  for (const [name, value] of Object.entries(fieldsOf(schema, init))) {
    const field = schema.fields.find(({ localName }) => localName === name);
    if (value === undefined || name.startsWith("$")) continue;
    if (field === undefined) {
      const isOfItsKey = value === "" || (name === "kind" && value === kind);
      if (!isOfItsKey) throw new HomewardError("invalid", `${schema.name} has no field ${name}`);
    } else {
      for (const item of field.fieldKind === "list" && Array.isArray(value) ? value : [value]) requireExactValue(field, item);
    }
  }
}

function requireExactValue(field: DescField, value: unknown): void {
  const { localName: name, scalar, message } = field;
  if (value === null) {
    throw new HomewardError("invalid", `${name} is null: give it a value, or leave it out`);
  } else if (message !== undefined) {
    if (typeof value !== "object" || value instanceof Date) throw new HomewardError("invalid", `give ${name} as a ${message.name}`);
    requireExact(message, value);
  } else if ((scalar === ScalarType.INT64 || scalar === ScalarType.UINT64) && !isExactInteger(field, value)) {
    throw new HomewardError("invalid", `a number cannot hold 64 bits: give the ${name} as a bigint`);
  } else if (scalar === ScalarType.STRING && typeof value !== "string") {
    throw new HomewardError("invalid", `give ${name} as a string`);
  } else if (scalar === ScalarType.BOOL && typeof value !== "boolean") {
    throw new HomewardError("invalid", `give ${name} as true or false`);
  }
}

/** Money is never a number, however small, so that a program fails at its first bet and not at its first large one. */
function isExactInteger({ localName }: DescField, value: unknown): boolean {
  if (typeof value === "number") return Number.isSafeInteger(value) && localName !== "stake" && localName !== "amount";
  return typeof value === "bigint" || (typeof value === "string" && /^\d+$/.test(value));
}
