// The client of the admin API. Paths are relative to /v1.

import { waitMillis } from "./delay.js";
import { parseJson } from "./json.js";
import { appendQuery } from "./location.js";
import { endSession, getToken } from "./session.js";

const RESPONSE_TIMEOUT_MILLIS = 60_000;
const NOT_READY_POLL_MILLIS = 300;

export class ApiError extends Error {
  /**
   * @param {number} status the HTTP status, or 0 without a response @param {string} message
   * @param {string} [code] the member "error" of the response
   */
  constructor(status, message, code) {
    super(message);
    this.status = status;
    this.code = code;
  }

  get isTransient() {
    return this.status === 0 || this.status === 503;
  }
}

/**
 * Returns a successful response, whose body is still unread. A refusal of the session's token ends the session.
 * @param {string} target
 * @param {{method?: string, headers?: Record<string, string>, body?: object, gzipBody?: ArrayBuffer,
 *   signal?: AbortSignal, token?: string, timeoutMillis?: number}} [options]
 */
export async function sendRequest(
  target,
  { method = "GET", headers, body, gzipBody, signal, token, timeoutMillis } = {},
) {
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), timeoutMillis ?? RESPONSE_TIMEOUT_MILLIS);
  const response = await fetch(`v1${target}`, {
    method,
    headers: {
      ...headers,
      Authorization: `Bearer ${token ?? getToken()}`,
      ...(gzipBody ? { "Content-Encoding": "gzip" } : { "Content-Type": "application/json" }),
    },
    body: gzipBody ?? (body && JSON.stringify(body)),
    cache: "no-store",
    signal: AbortSignal.any(signal ? [signal, timeout.signal] : [timeout.signal]),
  })
    .catch(() => {
      const consequence = method === "GET" ? "" : " The action may have taken effect.";
      throw new ApiError(0, `This log node does not respond; every other one serves the console too.${consequence}`);
    })
    .finally(() => clearTimeout(timer));
  if (response.ok) return response;
  if (response.status === 401 && token === undefined) endSession();
  const error = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw new ApiError(response.status, error.message, error.error);
}

/**
 * Returns the body, after polling for as long as the server reports that it is being computed.
 * @param {string} path @param {Query} query @param {AbortSignal} signal
 */
export async function getJson(path, query, signal) {
  for (;;) {
    const response = await sendRequest(appendQuery(path, query), { signal });
    const body = parseJson(await response.text());
    if (response.status !== 202) return body;
    await waitMillis(NOT_READY_POLL_MILLIS, signal);
  }
}

/** @param {string} path @param {object} [body] */
export async function postJson(path, body = {}) {
  return parseJson(await (await sendRequest(path, { method: "POST", body })).text());
}

/**
 * Posts a change that must not revert a later one, as a forwarding node's retry of it could.
 * @param {string} path @param {object} body
 * @param {() => Promise<void>} [verifyState] throws to refuse the change, which follows it with no other in between
 */
export async function postSequencedChange(path, body, verifyState) {
  const { sequence } = await (await sendRequest("/audit-sequence")).json();
  await verifyState?.();
  try {
    await sendRequest(path, { method: "POST", headers: { "Untaint-Audit-Sequence": String(sequence) }, body });
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "stale_call")) throw error;
    const message = "Another change was accepted meanwhile, which may have been this one. Check the audit log first.";
    throw new ApiError(error.status, message, error.code);
  }
}

/** Returns the rows of a JSON Lines stream. @param {string} path @param {Query} query @param {AbortSignal} signal */
export async function getJsonLines(path, query, signal) {
  const response = await sendRequest(appendQuery(path, query), { signal });
  return (await response.text()).split("\n").filter(Boolean).map(parseJson);
}
