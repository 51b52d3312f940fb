// A Tamberlo cluster of real processes, started through bin/untaint.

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

/** Searches below the ephemeral ports. */
async function findFreePortRange() {
  for (let attempt = 0; attempt < MAX_PORT_ATTEMPTS; attempt++) {
    const basePort = randomInt(29_100, 30_000 - PORT_COUNT);
    const results = await Promise.all(Array.from({ length: PORT_COUNT }, (_, index) => isPortFree(basePort + index)));
    if (results.every(Boolean)) return basePort;
  }
  throw new Error(`no range of ${PORT_COUNT} free ports in ${MAX_PORT_ATTEMPTS} attempts`);
}

/** Starts a cluster, which is stopped and deleted when this process exits. */
export async function startCluster() {
  const directory = mkdtempSync(join(tmpdir(), "untaint-console-"));
  const basePort = String(await findFreePortRange());
  const jvmOptions = ["service", "log"].map((role) => `--${role}-jvm-option=-XX:TieredStopAtLevel=1`);
  execFileSync(UNTAINT, [
    "cluster",
    "up",
    "--dir",
    directory,
    "--app",
    "tamberlo",
    "--base-port",
    basePort,
    ...jvmOptions,
  ]);
  process.on("exit", () => {
    execFileSync(UNTAINT, ["cluster", "down", "--dir", directory]);
    rmSync(directory, { recursive: true });
  });
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

  /** @type {{admin_urls: string[], admin_token_file: string, nodes: {name: string, pid_file: string, service?: string, http_url?: string}[]}} */
  const file = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));
  const rootToken = readFileSync(file.admin_token_file, "utf8").trim();
  const gatewayUrl = file.nodes.find((node) => node.service === "gateway")?.http_url;

  /**
   * Calls the gateway, and returns the body as text, which preserves 64-bit integers.
   * @param {string} principal also the gateway's key @param {string} handler @param {Record<string, unknown>} input
   */
  async function callGateway(principal, handler, input, expectedStatus = 200) {
    const members = Object.entries(input).map(
      ([name, value]) => `"${name}": ${typeof value === "bigint" ? value : JSON.stringify(value)}`,
    );
    const response = await fetch(`${gatewayUrl}/v1/gateway/${encodeURIComponent(principal)}/${handler}`, {
      method: "POST",
      headers: { "Untaint-Principal": principal },
      body: `{${[ENVELOPE, ...members].join(", ")}}`,
    });
    const body = await response.text();
    assert.equal(response.status, expectedStatus, body);
    return { requestId: response.headers.get("Untaint-Request-Id") ?? "", body };
  }

  /** Waits until no child request or effect is pending. */
  function waitUntilIdle() {
    return waitForStatus((status) => status.pending_sends === 0 && status.pending_effects === 0);
  }

  /** @param {(status: Partial<Api.ClusterStatus>) => unknown} condition */
  async function waitForStatus(condition) {
    const deadlineMillis = Date.now() + IDLE_TIMEOUT_MILLIS;
    for (;;) {
      const response = await fetch(`${file.admin_urls[0]}/v1/status`, {
        headers: { Authorization: `Bearer ${rootToken}` },
      });
      const status = await response.json();
      if (condition(status)) return;
      assert.ok(Date.now() < deadlineMillis, `timeout with the status ${JSON.stringify(status)}`);
      await setTimeout(100);
    }
  }

  /** Stops a shard gracefully, and waits until its log group knows it. @param {string} name */
  async function stopNode(name) {
    process.kill(Number(readFileSync(String(file.nodes.find((node) => node.name === name)?.pid_file), "utf8")));
    await waitForStatus((status) => status.down_shards?.includes(name));
  }

  /** @param {string} name */
  function startNode(name) {
    execFileSync(UNTAINT, ["cluster", "start-node", "--dir", directory, name]);
  }

  /** @param {string} path @param {object} [body] makes the call a POST */
  async function callAdmin(path, body) {
    const headers = { Authorization: `Bearer ${rootToken}` };
    const response = await fetch(
      `${file.admin_urls[0]}/v1${path}`,
      body ? { method: "POST", headers, body: JSON.stringify(body) } : { headers },
    );
    assert.ok(response.ok, `${path} got status ${response.status}`);
    return response.json();
  }

  return { stopNode, startNode, callAdmin, adminUrls: file.admin_urls, rootToken, callGateway, waitUntilIdle };
}
