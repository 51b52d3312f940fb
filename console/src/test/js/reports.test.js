// What the console says while a report changes or lacks a shard, and what its confirmations are bound to. Each test
// continues from the state that the previous one left.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { ConsoleTab, launchBrowser } from "./browser.js";
import { startCluster } from "./cluster.js";

const BOUND_LABEL = "Maximum number of requests to undo";
const NOTE_LABEL = "What was done about it";

/** @type {Awaited<ReturnType<typeof startCluster>>} */
let cluster;
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {ConsoleTab} */
let operator;
/** @type {ConsoleTab} */
let colleague;

/** @param {string[]} orders */
async function buyListings(...orders) {
  for (const order of orders) await cluster.callGateway("buyer", "checkout", { order, listing: "lamp" });
  await cluster.waitUntilIdle();
}

/** @param {string} url */
async function openTab(url) {
  const tab = await ConsoleTab.open(browser, url);
  await tab.signIn(cluster.rootToken);
  await tab.clickLink("Repair 1");
  return tab;
}

/** @param {ConsoleTab} tab @param {string} buttonName @param {string} note */
async function enterNote(tab, buttonName, note) {
  await tab.page.getByRole("button", { name: buttonName }).first().click();
  await tab.fillField(NOTE_LABEL, note);
}

describe("the console's reports", () => {
  before(async () => {
    cluster = await startCluster();
    const listing = { id: "lamp", seller: "ada", priceCents: 1000, addedStock: 1000 };
    await cluster.callGateway("ada", "open_shop", { shop: { address: "Oslo", payoutRate: 8000, listings: [listing] } });
    await cluster.callGateway("attacker", "set_payout_rate", { id: "ada", number: 9900 });
    await buyListings("a", "b");
    await cluster.callAdmin("/repairs", { selector: { principal: "attacker" } });
    browser = await launchBrowser();
    operator = await openTab(cluster.adminUrls[0]);
    colleague = await openTab(cluster.adminUrls[1]);
  });

  after(() => browser?.close());

  it("keeps the reviewed size and its bound when someone else refreshes the preview", async () => {
    await operator.waitForMetric("Requests to undo", "3");
    await buyListings("c", "d", "e");
    await colleague.waitForText("1 marked, 6 tainted");
    await colleague.clickButton("Refresh preview");
    await colleague.waitForMetric("Requests to undo", "6");
    await operator.clickLink("Continue to apply");
    await operator.page.reload();
    await operator.waitForText("You reviewed 3 requests");
    await operator.waitForText("now has 6 requests where it had 3");
    assert.equal(await operator.getField(BOUND_LABEL).inputValue(), "103");
    await operator.page.getByRole("button", { name: "Accept the new preview" }).click();
    await operator.waitForText("You reviewed 6 requests");
    await operator.waitForRemoval("The plan has grown");
    assert.equal(await operator.getField(BOUND_LABEL).inputValue(), "106");
  });

  it("names a stopped shard, and does not call its effects irreversible", async () => {
    await cluster.stopNode("notification-0");
    await operator.clickButton("Refresh preview");
    await operator.waitForMetric("Broken rules", "at least 0");
    await operator.waitForMetric("Exposed queries", "at least 0");
    await operator.clickButton("Apply…");
    await operator.waitForText("irreversible: 0. Effects not evaluated: 5 (shard notification-0 did not answer).");
    await operator.clickButton("Go back");
  });

  it("marks an incomplete list and its export", async () => {
    await operator.openPage("Exposed queries");
    await operator.waitForText("This list is incomplete: shard notification-0 did not answer.");
    const [download] = await Promise.all([operator.page.waitForEvent("download"), operator.clickButton("Export CSV")]);
    assert.equal(download.suggestedFilename(), "untaint-incomplete-repairs-1-exposed.csv");
    await operator.waitForText("The saved file is incomplete");
  });

  it("stops calling a repair a preview at its commit, and completes the report when the shard is back", async () => {
    await operator.openPage("Summary");
    await operator.waitForText("Preview as of");
    await cluster.callAdmin("/repairs/1/apply", {});
    await operator.waitForMetric("Requests undone", "…");
    assert.equal(await operator.page.getByText("Preview as of").count(), 0);
    cluster.startNode("notification-0");
    await operator.waitForMetric("Irreversible effects", "5");
    await operator.waitForMetric("Broken rules", "0");
    await operator.waitForMetric("Exposed queries", "0");
  });

  it("refuses a sign-off whose list has changed, and keeps a second note", async () => {
    await operator.openPage("Worklist");
    await enterNote(operator, "Sign off all", "Sent a correction");
    await colleague.openPage("Worklist");
    await enterNote(colleague, "Sign off effect", "Called the seller");
    await colleague.page.keyboard.press("Enter");
    await colleague.waitForText("4 of 5 effects open.");
    await operator.page.keyboard.press("Enter");
    await operator.waitForText("nothing is signed off");
    await operator.waitForDialogText("Sign off 4 effects?");
    await operator.waitForText("4 of 5 effects open.");
    await operator.clickButton("Go back");
    await enterNote(operator, "Add note", "The seller agreed");
    await operator.clickButton("Add the note");
    await operator.waitForText(/^Called the sellerroot, .*The seller agreedroot, /);
  });

  it("refuses a sign-off if the displayed worklist has an earlier digest", async () => {
    const path = "/repairs/1/worklist/summary";
    /** @type {Api.WorklistSummary} */
    const summary = await cluster.callAdmin(path);
    const categories = summary.categories.map((category) => ({ ...category, digest: category.digest + 1 }));
    await operator.page.route(`**/v1${path}`, (route) => route.fulfill({ json: { ...summary, total: 9, categories } }));
    await operator.waitForText("4 of 9 effects open.");
    // The current digest arrives only after the click.
    await operator.page.route(`**/v1${path}`, async (route) => {
      await ((await operator.page.getByRole("dialog").count()) > 0 ? route.continue() : route.fallback());
    });
    await enterNote(operator, "Sign off all", "Sent a correction");
    await operator.page.keyboard.press("Enter");
    await operator.waitForDialogText("nothing is signed off");
    await operator.waitForDialogText("Sign off 4 effects?");
    await operator.page.unrouteAll({ behavior: "wait" });
    await operator.clickButton("Go back");
    await operator.waitForText("4 of 5 effects open.");
  });

  it("removes the earlier secret when the creation of a token fails", async () => {
    await operator.openPage("Tokens");
    await operator.fillField("Name", "olga");
    await operator.clickButton("Create token");
    await operator.waitForText("belongs to the viewer olga");
    await operator.fillField("Name", "not a name");
    await operator.clickButton("Create token");
    await operator.waitForText("“Name” must match");
    assert.equal(await operator.page.getByText("Copy the token now").count(), 0);
  });

  it("shows which process serves each shard", async () => {
    await operator.openPage("Placement");
    const shards = operator.page.getByRole("region", { name: "Shards" });
    await shards.getByRole("row", { name: /^ledger-0 serving ledger-0/ }).waitFor();
  });

  it("had no script error", () => assert.deepEqual([...operator.problems, ...colleague.problems], []));
});
