// The layout with long values, and the messages for counts, lists and exports that have become outdated.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import {
  cluster,
  createEmit,
  openFragment,
  runCommand,
  startFixture,
  stopFixture,
  tab,
  waitForAdmin,
} from "./script-fixture.js";

const PRINCIPAL = "P".repeat(200);
const KEY = "K".repeat(200);
const FIELD = "F".repeat(100);
const VALUE = "V".repeat(150);
const READER_COUNT = 60;

function forgeValue() {
  return runCommand(PRINCIPAL, "s0", KEY, { op: "set", field: FIELD, value: VALUE });
}

function readValue() {
  return runCommand("reader", "s0", KEY, { op: "get", field: FIELD }, createEmit(VALUE));
}

describe("the console's presentation", () => {
  before(startFixture);
  after(stopFixture);

  it("names a field by its label in an error", async () => {
    await tab.openPage("Select");
    await tab.fillField("Principal", PRINCIPAL);
    await tab.fillField("Excluded request ids", "request_ids");
    await tab.clickButton("Count matches");
    await tab.waitForText(/^“Excluded request ids” has request_ids, which is not a request id$/);
    await tab.fillField("Excluded request ids", "");
  });

  it("warns that a plan marks more requests than were counted", async () => {
    await forgeValue();
    await tab.clickButton("Count matches");
    await tab.waitForMetric("Requests to mark", "1");
    await forgeValue();
    for (let index = 0; index < READER_COUNT; index++) await readValue();
    await tab.getField("Mode").selectOption("remove");
    await tab.clickButton("Plan the repair");
    await tab.waitForText("The plan marks 2 requests, and you counted 1");
    await tab.waitForMetric("Requests to undo", String(2 + READER_COUNT));
  });

  it("restarts a list at its first page after the preview was computed again", async () => {
    await tab.openPage("Requests");
    await tab.waitForText(`1–50 of ${2 + READER_COUNT} rows`);
    await readValue();
    await waitForAdmin("/repairs/1", (repair) => repair.tainted_requests === 3 + READER_COUNT);
    await waitForAdmin("/repairs/1/summary", (summary) => summary.ready);
    await cluster.callAdmin("/repairs/1/summary?refresh=true");
    await tab.clickButton("Next");
    await tab.waitForText("The list has changed, so it starts again at its first page.");
    await tab.waitForText(`1–50 of ${3 + READER_COUNT} rows`);
    await tab.clickButton("Next");
    await tab.waitForText(`51–${3 + READER_COUNT} of`);
  });

  it("exports a summary that is as current as the lists", async () => {
    await tab.openPage("Export");
    await readValue();
    const button = tab.page.getByRole("row", { name: /^Summary/ }).getByRole("button");
    assert.equal(JSON.parse(await tab.downloadFile(button)).requests.total, 4 + READER_COUNT);
  });

  for (const fragment of ["/repairs/1/requests", "/repairs/1/changes", "/repairs/1/effects", "/audit", "/"]) {
    it(`keeps the last column of ${fragment} within a window of 1,280 px`, async () => {
      await openFragment(fragment);
      const lastHeader = tab.page.getByRole("table").first().getByRole("columnheader").last();
      await tab.waitForText(/[PKV]{100}/);
      assert.ok((await lastHeader.evaluate((cell) => cell.getBoundingClientRect().right)) <= 1280);
    });
  }

  it("had no script error", () => assert.deepEqual(tab.problems, []));
});
