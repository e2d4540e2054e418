// A single gRPC call, straight on HTTP/2. Connect's pipeline of generators, signals and headers costs several times the rest of one.
import { type ClientHttp2Stream, constants, type IncomingHttpHeaders } from "node:http2";
import { unescape as percentDecoded } from "node:querystring";
import { type DescMethodUnary, type Message, toBinary } from "@bufbuild/protobuf";
import { ConnectError } from "@connectrpc/connect";
import { attemptTimeoutMs } from "./attempt.js";
import { pushbackHeader, statusHeader } from "./errors.js";
import { maxResponseBytes, type Session, tearDown } from "./session.js";

/** A message follows a byte of flags and four of length. */
const prefixBytes = 5;

/** Returns the bytes of the answer. Only the error that a node's own status makes can be final. */
export function callUnary(session: Session, token: string, method: DescMethodUnary, request: Message): Promise<Uint8Array> {
  const message = toBinary(method.input, request);
  const body = Buffer.concat([Buffer.alloc(prefixBytes), message]);
  body.writeUInt32BE(message.length, 1);
  const headers = {
    authorization: `Bearer ${token}`,
    "content-type": "application/grpc+proto",
    "grpc-timeout": `${attemptTimeoutMs}m`,
    te: "trailers",
  };
  const opening = session.request("POST", `/${method.parent.typeName}/${method.name}`, headers, {});
  return new Promise((resolve, reject) => {
    const abandon = (error: Error) => {
      clearTimeout(timer);
      reject(error);
      opening.then(
        (stream) => tearDown(() => stream.closed || stream.close(constants.NGHTTP2_CANCEL)),
        () => {}, // That has been reported.
      );
    };
    const timer = setTimeout(() => abandon(new Error(`no answer in ${attemptTimeoutMs} ms`)), attemptTimeoutMs);
    opening
      .then((stream) => exchange(stream, body))
      .then((answer) => {
        clearTimeout(timer);
        resolve(answer);
      }, abandon);
  });
}

function exchange(stream: ClientHttp2Stream, body: Buffer): Promise<Uint8Array> {
  return new Promise((resolve, reject) => {
    const chunks: Buffer[] = [];
    const headers: IncomingHttpHeaders = {};
    let length = 0;
    let ended = false;
    const end = () => {
      if (ended) return;
      ended = true;
      const bytes = Buffer.concat(chunks);
      const error = errorOf(headers, bytes);
      if (error === undefined) resolve(bytes.subarray(prefixBytes));
      else reject(error);
    };
    const note = (more: IncomingHttpHeaders) => Object.assign(headers, more);
    stream.on("response", note).on("trailers", note).on("error", reject).on("end", end).on("close", end);
    stream.on("data", (chunk: Buffer) => {
      length += chunk.length;
      if (length <= maxResponseBytes) chunks.push(chunk);
      else reject(new Error(`the answer has over ${maxResponseBytes} bytes`));
    });
    stream.end(body);
  });
}

function errorOf(headers: IncomingHttpHeaders, body: Buffer): Error | undefined {
  const [httpStatus, status] = [headers[":status"], String(headers[statusHeader])];
  if (httpStatus !== undefined && Number(httpStatus) !== 200) return new Error(`HTTP ${httpStatus}`);
  if (!/^\d+$/.test(status)) return new Error("the call ended with no status");
  if (status !== "0") {
    const metadata = { [statusHeader]: status, [pushbackHeader]: String(headers[pushbackHeader] ?? 0) };
    return new ConnectError(percentDecoded(String(headers["grpc-message"] ?? "")), Number(status), metadata);
  }
  const isOneMessage = body.length >= prefixBytes && body[0] === 0 && body.readUInt32BE(1) === body.length - prefixBytes;
  return isOneMessage ? undefined : new Error("the answer is not one whole message");
}
