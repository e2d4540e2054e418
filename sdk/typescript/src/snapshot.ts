import {
  create,
  type DescField,
  type DescMessage,
  fromBinary,
  isMessage,
  type MessageInitShape,
  type MessageShape,
  ScalarType,
  toBinary,
} from "@bufbuild/protobuf";
import { scalarZeroValue } from "@bufbuild/protobuf/reflect";
import { TimestampSchema } from "@bufbuild/protobuf/wkt";
import { HomewardError } from "./errors.js";
import { EntrySchema } from "./gen/homeward/v1/entry_pb.js";
import { RecordSchema } from "./gen/homeward/v1/record_pb.js";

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
  const copy = Object.assign({}, init);
  for (const { localName } of schema.fields) {
    if (localName in init && !Object.hasOwn(copy, localName)) Reflect.set(copy, localName, Reflect.get(init, localName));
  }
  return copy;
}

/** Any read may be given a key, a record or an entry. This drops those of its fields that the read lacks, and keeps a misspelt one. */
export function asRead<Init extends object>(schema: DescMessage, init: Init): Init {
  if (Reflect.get(init, "requestId") === undefined) return init;
  const message = [RecordSchema, EntrySchema].find((given) => isMessage(init, given));
  const copy = fieldsOf(schema, init);
  for (const name of message ? Object.keys(message.field) : ["market", "account", "requestId", "kind"]) {
    if (!Object.hasOwn(schema.field, name)) Reflect.deleteProperty(copy, name);
  }
  return copy;
}

/**
 * Refuses what encoding would drop or round, in a request that the compiler has not checked.
 * A release whose amount was misspelt, or null, would otherwise release all that is left, and a read would lose its bound or its cursor.
 */
export function requireExact(schema: DescMessage, init: object, kind?: number): void {
  requireKnownFields(schema, init, kind);
  for (const field of schema.fields) {
    const value: unknown = Reflect.get(init, field.localName);
    if (value === undefined) continue;
    if (field.fieldKind !== "list") requireExactValue(field, value);
    else if (!Array.isArray(value)) throw new HomewardError("invalid", `give ${field.localName} as an array`);
    else for (const item of value) requireExactValue(field, item);
  }
}

/** It lets in what protobuf adds to a message, and what a `Key` of this kind has beyond its request's fields. */
export function requireKnownFields(schema: DescMessage, init: object, kind?: number): void {
  for (const name of Object.keys(init)) {
    if (Object.hasOwn(schema.field, name) || name === "$typeName" || name === "$unknown") continue;
    const value: unknown = Reflect.get(init, name);
    const isOfItsKey = name === "kind" ? value === kind : value === "" && ["market", "account", "requestId"].includes(name);
    if (value !== undefined && !isOfItsKey) throw new HomewardError("invalid", `${schema.name} has no field ${name}`);
  }
}

function requireExactValue(field: DescField, value: unknown): void {
  const { localName: name, scalar = ScalarType.INT32, message } = field; // An enum is an int32.
  const type = typeof scalarZeroValue(scalar, false);
  if (value === null) {
    throw new HomewardError("invalid", `${name} is null: give it a value, or leave it out`);
  } else if (message !== undefined) {
    if (!mayBeMessage(message, value)) throw new HomewardError("invalid", `give ${name} as a ${message.name}`);
    requireExact(message, value);
  } else if (type === "bigint") {
    if (!isExactInteger(field, value)) throw new HomewardError("invalid", `a number cannot hold 64 bits: give the ${name} as a bigint`);
  } else if (typeof value !== type) {
    throw new HomewardError("invalid", `give ${name} as a ${type}`);
  }
}

/** A Date, a Map or another library's time shows no fields, and would go as an empty message. For a time, that is 1970. */
function mayBeMessage(schema: DescMessage, value: unknown): value is object {
  if (Object.prototype.toString.call(value) !== "[object Object]") return false;
  return schema.typeName !== TimestampSchema.typeName || Reflect.get(value as object, "seconds") !== undefined;
}

/** Money is never a number, however small, so that a program fails at its first bet and not at its first large one. */
function isExactInteger({ localName }: DescField, value: unknown): boolean {
  if (typeof value === "number") return Number.isSafeInteger(value) && localName !== "stake" && localName !== "amount";
  return typeof value === "bigint" || (typeof value === "string" && /^\d+$/.test(value));
}
