// A cluster of real processes, started through bin/untaint.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const UNTAINT = fileURLToPath(new URL("../../../../bin/untaint", import.meta.url));
const FIRST_PORT = Number(process.env.UNTAINT_TEST_FIRST_PORT ?? 22_000);
const SEARCHED_PORT_COUNT = 1000;
const PORT_COUNT = 50;
const MAX_PORT_ATTEMPTS = 20;
const IDLE_TIMEOUT_MILLIS = 60_000;
const ENVELOPE = '"envelope": {"checksTerms": false, "tree": {"size": 1, "depth": 1, "seed": 0}}';

/** @param {number} port */
async function isPortFree(port) {
  const server = createServer().listen(port, "127.0.0.1");
  const isFree = await once(server, "listening").then(
    () => true,
    () => false,
  );
  await once(server.close(), "close");
  return isFree;
}

/** By default, searches below the ephemeral ports, and below those that the demo and the build's training run choose. */
async function findFreePortRange() {
  for (let attempt = 0; attempt < MAX_PORT_ATTEMPTS; attempt++) {
    const basePort = randomInt(FIRST_PORT, FIRST_PORT + SEARCHED_PORT_COUNT - PORT_COUNT);
    const results = await Promise.all(Array.from({ length: PORT_COUNT }, (_, index) => isPortFree(basePort + index)));
    if (results.every(Boolean)) return basePort;
  }
  throw new Error(`no range of ${PORT_COUNT} free ports in ${MAX_PORT_ATTEMPTS} attempts`);
}

/** @template T @param {() => Promise<T>} load @param {(value: T) => unknown} condition */
export async function waitUntil(load, condition) {
  const deadlineMillis = Date.now() + IDLE_TIMEOUT_MILLIS;
  for (;;) {
    const value = await load();
    if (condition(value)) return value;
    assert.ok(Date.now() < deadlineMillis, `timeout with the value ${JSON.stringify(value)}`);
    await setTimeout(100);
  }
}

/** Starts a cluster, which is stopped and deleted when this process exits. @param {string[]} options of `cluster up` */
export async function startCluster(options = ["--app", "tamberlo"]) {
  const directory = mkdtempSync(join(tmpdir(), "untaint-console-"));
  const basePort = String(await findFreePortRange());
  const jvmOptions = ["service", "log"].map((role) => `--${role}-jvm-option=-XX:TieredStopAtLevel=1`);
  execFileSync(UNTAINT, ["cluster", "up", "--dir", directory, ...options, "--base-port", basePort, ...jvmOptions]);
  process.on("exit", () => {
    execFileSync(UNTAINT, ["cluster", "down", "--dir", directory]);
    rmSync(directory, { recursive: true });
  });
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

  /** @type {{admin_urls: string[], admin_token_file: string, nodes: {name: string, pid_file: string, service?: string, http_url?: string}[]}} */
  const file = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));
  const rootToken = readFileSync(file.admin_token_file, "utf8").trim();

  /** @param {string} principal @param {string} service @param {string} key @param {string} handler @param {string} input */
  async function callService(principal, service, key, handler, input, expectedStatus = 200) {
    const url = file.nodes.find((node) => node.service === service)?.http_url;
    const response = await fetch(`${url}/v1/${service}/${encodeURIComponent(key)}/${handler}`, {
      method: "POST",
      headers: { "Untaint-Principal": principal },
      body: input,
    });
    const body = await response.text();
    assert.equal(response.status, expectedStatus, body);
    return { requestId: response.headers.get("Untaint-Request-Id") ?? "", body };
  }

  /**
   * Calls the gateway, and returns the body as text, which preserves 64-bit integers.
   * @param {string} principal also the gateway's key @param {string} handler @param {Record<string, unknown>} input
   */
  function callGateway(principal, handler, input, expectedStatus = 200) {
    const members = Object.entries(input).map(
      ([name, value]) => `"${name}": ${typeof value === "bigint" ? value : JSON.stringify(value)}`,
    );
    return callService(
      principal,
      "gateway",
      principal,
      handler,
      `{${[ENVELOPE, ...members].join(", ")}}`,
      expectedStatus,
    );
  }

  /** Waits until no child request or effect is pending. */
  function waitUntilIdle() {
    return waitForStatus((status) => status.pending_sends === 0 && status.pending_effects === 0);
  }

  /** @param {(status: Partial<Api.ClusterStatus>) => unknown} condition */
  function waitForStatus(condition) {
    return waitUntil(() => callAdmin("/status"), condition);
  }

  /** @param {string} name @param {NodeJS.Signals} signal */
  function signalNode(name, signal) {
    process.kill(Number(readFileSync(String(file.nodes.find((node) => node.name === name)?.pid_file), "utf8")), signal);
  }

  /** Stops a shard gracefully, and waits until its log group knows it. @param {string} name */
  async function stopNode(name) {
    signalNode(name, "SIGTERM");
    await waitForStatus((status) => status.down_shards?.includes(name));
  }

  /** @param {string} name */
  function startNode(name) {
    execFileSync(UNTAINT, ["cluster", "start-node", "--dir", directory, name]);
  }

  /** Repeats a GET that gets 503, as when the coordinator is slow. @param {string} path @param {object} [body] makes the call a POST */
  async function callAdmin(path, body) {
    const headers = { Authorization: `Bearer ${rootToken}` };
    const request = body ? { method: "POST", headers, body: JSON.stringify(body) } : { headers };
    const sendCall = async () => {
      const response = await fetch(`${file.admin_urls[0]}/v1${path}`, request);
      return { path, status: response.status, json: await response.json() };
    };
    const result = await waitUntil(sendCall, ({ status }) => body !== undefined || status !== 503);
    assert.ok(result.status < 300, JSON.stringify(result));
    return result.json;
  }

  return {
    signalNode,
    callService,
    stopNode,
    startNode,
    callAdmin,
    adminUrls: file.admin_urls,
    rootToken,
    callGateway,
    waitUntilIdle,
  };
}
