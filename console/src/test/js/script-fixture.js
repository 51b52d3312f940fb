// A cluster of the script application on two log groups, a receiver of its effects, and an operator's tab.
// Each test file runs in its own process, and so has its own instance.

import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { ConsoleTab, launchBrowser } from "./browser.js";
import { startCluster, waitUntil } from "./cluster.js";

/** @type {Awaited<ReturnType<typeof startCluster>>} */
export let cluster;
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {ConsoleTab} */
export let tab;
/** The ids of the executed effects. @type {Set<string>} */
export const receivedIds = new Set();
const receiver = createServer(async (request, response) => {
  receivedIds.add(JSON.parse(await text(request)).effect_id);
  response.end();
});

/** @param {string} principal @param {string} service @param {string} key @param {...object} ops */
export function runCommand(principal, service, key, ...ops) {
  return cluster.callService(principal, service, key, "command", JSON.stringify({ ops }));
}

/** @param {string} payload */
export function createEmit(payload) {
  return { op: "emit", type: "email", payload };
}

/** @param {string} path @param {(body: any) => unknown} condition */
export function waitForAdmin(path, condition) {
  return waitUntil(() => cluster.callAdmin(path), condition);
}

/** @param {number} count */
export function waitForHeldCount(count) {
  return waitForAdmin(
    "/containments",
    (status) => status.in_force && status.held_effects === count && status.uncounted.length === 0,
  );
}

/** @param {string} fragment */
export function openFragment(fragment) {
  return tab.page.goto(`${cluster.adminUrls[0]}/#${fragment}`).then(() => tab.page.reload());
}

export function startFixture() {
  return startApplication("script");
}

/** @param {string} application */
export async function startApplication(application) {
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (receiver.address());
  cluster = await startCluster([
    "--app",
    application,
    "--log-groups",
    "2",
    "--effect-url",
    `http://127.0.0.1:${port}/`,
  ]);
  browser = await launchBrowser();
  tab = await ConsoleTab.open(browser, cluster.adminUrls[0]);
  await tab.signIn(cluster.rootToken);
  await tab.waitForText("All log nodes are ready.");
}

export async function stopFixture() {
  receiver.close().closeAllConnections();
  await browser?.close();
}
