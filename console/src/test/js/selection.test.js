// Searching and selecting, in a real browser against a real cluster. Each test continues from the previous one.
import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { ConsoleTab, launchBrowser } from "./browser.js";
import { startCluster } from "./cluster.js";

const ORDER_COUNT = 55;

/** @type {Awaited<ReturnType<typeof startCluster>>} */
let cluster;
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {ConsoleTab} */
let tab;
/** @type {Record<string, string[]>} */
const idsByPrincipal = { mallory: [], trudy: [] };

/** @param {number} expected */
async function countMatches(expected) {
  await tab.clickButton("Count matches");
  await tab.waitForMetric("Requests to mark", String(expected));
}

/** @param {string} text */
function loadIdsFile(text) {
  return tab.getField("File of ids").setInputFiles({ name: "ids", mimeType: "text/plain", buffer: Buffer.from(text) });
}

describe("a selection in the console", () => {
  before(async () => {
    cluster = await startCluster();
    const listing = { id: "lamp", seller: "ada", priceCents: 100, addedStock: 1000 };
    await cluster.callGateway("ada", "open_shop", { shop: { address: "Oslo", payoutRate: 8000, listings: [listing] } });
    for (const [principal, ids] of Object.entries(idsByPrincipal)) {
      for (let index = 0; index < 3; index++)
        ids.push((await cluster.callGateway(principal, "grant_points", { id: principal, number: 1 })).requestId);
    }
    for (let index = 0; index < ORDER_COUNT; index++)
      await cluster.callGateway("buyer", "checkout", { order: `order-${index}`, listing: "lamp" });
    await cluster.waitUntilIdle();
    browser = await launchBrowser();
    tab = await ConsoleTab.open(browser, cluster.adminUrls[0]);
    await tab.signIn(cluster.rootToken);
  });

  after(() => browser?.close());

  it("finds a field's writer behind its readers", async () => {
    await tab.openPage("Key history");
    await tab.fillField("Service", "seller");
    await tab.fillField("Key", "ada");
    await tab.fillField("Field", "payout_rate");
    await tab.clickButton("Show history");
    await tab.waitForText(/^1–50$/);
    await tab.getField("Operations").selectOption("true");
    await tab.clickButton("Show history");
    await tab.waitForText("1–1 of 1 row");
    assert.equal((await tab.readTable("Steps and repairs"))[0][2], "ada");
    await tab.fillField("To", "1h ago");
    await tab.clickButton("Show history");
    await tab.waitForText("Nothing matches these filters.");
  });

  it("takes a handler as the table prints it, and a date alone as the whole day", async () => {
    await tab.openPage("Find");
    await tab.fillField("Handler", "gateway/checkout");
    await tab.fillField("To", `${new Date().toISOString().slice(0, 10)} UTC`);
    await tab.clickButton("Search");
    await tab.waitForText(/^1–50$/);
  });

  it("returns to the same page of a list", async () => {
    await tab.clickButton("Next");
    await tab.waitForText("51–55 of 55 rows");
    await tab.clickLink((await tab.readTable("Commands"))[0][0]);
    await tab.waitForText("Call tree");
    await tab.page.goBack();
    await tab.waitForText("51–55 of 55 rows");
  });

  it("refuses a start after the end", async () => {
    await tab.fillField("From", "1h ago");
    await tab.fillField("To", "2h ago");
    await tab.clickButton("Search");
    await tab.waitForText(/from \S+ is after to/);
  });

  it("adds a file's ids to a principal's requests", async () => {
    await tab.openPage("Select");
    await loadIdsFile(`Suspicious requests\n\nNote|Request ID\nx|${idsByPrincipal.trudy[0]}\n`);
    await tab.waitForText("Added 1 request id.");
    await countMatches(1);
    await tab.openPage("Find");
    await tab.fillField("Principal", "mallory");
    await tab.clickButton("Search");
    await tab.clickButton("Select these requests");
    await countMatches(4);
    await tab.waitForText("The selection also has 1 added id");
  });

  it("adds a request from its page, and keeps an exclusion across a reload", async () => {
    await tab.page.goBack();
    await tab.clickButton(`Exclude ${idsByPrincipal.mallory[0]}`);
    await tab.page.reload();
    await tab.fillField("Request id", idsByPrincipal.trudy[1]);
    await tab.clickButton("Open");
    await tab.clickButton(`Add to selection ${idsByPrincipal.trudy[1]}`);
    await tab.clickLink("Review selection");
    await countMatches(4);
    await tab.waitForMetric("Excluded", "1");
    await tab.getField("Mode").selectOption("remove");
    await tab.clickButton("Plan the repair");
    await tab.waitForMetric("Requests to undo", "4");
    await tab.waitForText("except 1 request id (resolved to 2 request ids)");
    await tab.waitForText("and 2 added ids");
  });

  it("says which requests are undone", async () => {
    await cluster.callAdmin("/repairs/1/apply", {});
    await tab.waitForText(/^done$/);
    await tab.openPage("Find");
    await tab.fillField("Principal", "trudy");
    await tab.clickButton("Search");
    assert.deepEqual(
      (await tab.readTable("Commands")).map((row) => row[0].endsWith("undone")),
      [true, true, false],
    );
    const exported = await tab.downloadFile(tab.getButton("Export JSON"));
    await tab.clickLink(idsByPrincipal.trudy[0]);
    await tab.waitForText("This request was undone by repair 1.");
    await tab.openPage("Select");
    await tab.clickButton("Clear");
    await loadIdsFile(exported);
    await tab.waitForText("Added 3 request ids.");
    await countMatches(1);
    await tab.waitForMetric("Already undone", "2");
    assert.deepEqual(tab.problems, []);
  });
});
