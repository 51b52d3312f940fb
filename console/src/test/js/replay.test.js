// A replay that needs every confirmation, from its plan to the release of what it holds. Each test continues from the
// state that the previous one left.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { waitUntil } from "./cluster.js";
import {
  cluster,
  createEmit,
  openFragment,
  receivedIds,
  runCommand,
  startFixture,
  stopFixture,
  tab,
  waitForAdmin,
} from "./script-fixture.js";

const HOUR_MILLIS = 3_600_000;
const RESERVE = { op: "emit", type: "reservation", payload: "seat" };
const COUNTS_WITHOUT_LIST = ["Corrected", "Already attempted", "Absent before", "Writes", "Requests tainted"];
const INCREMENT_SERIAL = { op: "add", field: "serial", delta: 1 };

/** @param {string} field @param {number} value */
function createSet(field, value) {
  return { op: "set", field, value };
}

/** Returns a call that runs ops only if the flag is 1. @param {string} flag @param {...object} ops */
function createGuardedCall(flag, ...ops) {
  const check = { op: "at_least", field: flag, value: 1, stop_if_false: true };
  return { op: "call", service: "s0", key: "flags", ops: [check, ...ops] };
}

/** @param {string} key @param {number} delayMillis */
function createSend(key, delayMillis) {
  return { op: "send", service: "s0", key, delay_ms: delayMillis, ops: [createSet("ran", 1)] };
}

/** @param {string} key */
async function hasChildRun(key) {
  const input = JSON.stringify({ ops: [{ op: "get", field: "ran" }] });
  return JSON.parse((await cluster.callService("auditor", "s0", key, "query", input)).body).results[0] === 1;
}

/** Returns the counts of the Summary on the page, each with its label, and its link or null. */
async function listSummaryCounts() {
  await tab.waitForText(/^Exposed queries\d+$/);
  return tab.page.locator("main dd, main td.numeric").evaluateAll((cells) =>
    cells
      .filter((cell) => /^\d+$/.test(cell.textContent ?? ""))
      .map((cell) => ({
        label: (cell instanceof HTMLTableCellElement
          ? cell.closest("table")?.querySelectorAll("th")[cell.cellIndex]
          : cell.previousElementSibling
        )?.textContent,
        count: Number(cell.textContent),
        href: cell.querySelector("a")?.getAttribute("href") ?? null,
      })),
  );
}

/** @param {string} principal */
async function planReplay(principal, pins = "") {
  await openFragment("/select");
  await tab.fillField("Principal", principal);
  await tab.clickButton("Count matches");
  await tab.fillField("Fields to pin", pins);
  await tab.clickButton("Plan the repair");
}

describe("a replay in the console", () => {
  before(async () => {
    await startFixture();
    await runCommand("owner", "s0", "flags", createSet("west", 0), createSet("east", 1), createSet("open", 1));
    await runCommand("mallory", "s0", "flags", createSet("west", 1), createSet("east", 0), INCREMENT_SERIAL);
    await runCommand(
      "traveller",
      "s0",
      "trip",
      createGuardedCall("west", { op: "call", service: "s1", key: "west", ops: [RESERVE] }),
      createGuardedCall(
        "east",
        { op: "call", service: "s1", key: "east", ops: [RESERVE] },
        createSend("due", 0),
        createSend("timer", HOUR_MILLIS),
      ),
    );
    await runCommand("clerk", "s0", "invoice", createGuardedCall("east", INCREMENT_SERIAL));
    await cluster.waitUntilIdle();
  });
  after(stopFixture);

  it("plans a replay by default, and counts the kept, moved and lost requests", async () => {
    await planReplay("mallory", "s0/serial");
    for (const label of ["Kept", "Corrected", "Other response", "Moved", "Lost"]) await tab.waitForMetric(label, "1");
    await tab.waitForText("The pin of s0/serial keeps 1 marked write.");
    const [[handler, reason, period, count]] = await tab.readTable("Lost requests by reason");
    assert.deepEqual([handler, reason, count], ["s0/command", "It would write a pinned field differently", "1"]);
    assert.match(period, /^\d{4}-.*Z to \d{4}-.*Z$/);
    assert.deepEqual(
      (await tab.readTable("Held for a release")).map((row) => row.slice(0, 3)),
      [
        ["effect", "s1/reservation", "1"],
        ["child request", "s0/command", "1"],
      ],
    );
    assert.doesNotMatch(await tab.page.locator("main").innerText(), /allow_|keep_|--/);
  });

  it("links each count of the Summary to as many rows", async () => {
    const counts = (await listSummaryCounts()).filter(({ label }) => !COUNTS_WITHOUT_LIST.includes(String(label)));
    assert.ok(counts.length >= 20, JSON.stringify(counts));
    for (const { label, count, href } of counts) {
      assert.ok(href, `${label} has no link`);
      await tab.page.goto(`${cluster.adminUrls[0]}/${href}`);
      await tab.page.reload();
      await tab.waitForText("Preview as of");
      assert.equal(await tab.page.locator("main tbody tr").count(), count, `the rows of ${label} at ${href}`);
    }
    await openFragment("/repairs/1");
  });

  // An expected failure, for a known issue. It fails once one of these counts has a link.
  it("links the counts for which no list exists", async () => {
    const counts = await listSummaryCounts();
    for (const expectedLabel of COUNTS_WITHOUT_LIST) {
      const cell = counts.find(({ label }) => label === expectedLabel);
      assert.ok(cell, `the Summary has no count ${expectedLabel}`);
      assert.throws(() => assert.ok(cell.href), assert.AssertionError);
    }
  });

  it("lists the moved request, the new children and the pinned write", async () => {
    await tab.openPage("Moved");
    assert.deepEqual(
      (await tab.readTable("Moved requests")).map((row) => row.slice(1, 6)),
      [["traveller", "s0/command", "s1/command", "west", "east"]],
    );
    await tab.openPage("New children");
    const children = (await tab.readTable("New children")).map((row) => `${row[5]} ${row[0]}`);
    assert.deepEqual(children.toSorted(), ["due ran", "timer held"]);
    await tab.openPage("Pinned writes");
    assert.deepEqual(
      (await tab.readTable("Pinned writes")).map((row) => [row[0], ...row.slice(5)]),
      [["marked", "serial", "absent", "1"]],
    );
  });

  it("shows a stop's reason, and a later stop after a refresh", async () => {
    await tab.openPage("Stopped");
    await tab.waitForText("1–1 of 1 row");
    await runCommand("late", "s0", "invoice", createGuardedCall("east", INCREMENT_SERIAL));
    await tab.waitForText("The plan has grown by 1 request");
    await tab.clickButton("Refresh preview");
    await tab.waitForText("1–2 of 2 rows");
    await tab.waitForRemoval("The plan has grown");
    await tab.page
      .getByRole("row", { name: / late / })
      .getByRole("link", { name: "Explain" })
      .click();
    await tab.waitForText(/^Stopped in pass \d+\. It would write a pinned field differently\.$/);
    await tab.waitForText("Selected as malicious.");
  });

  it("applies only with each confirmation, and releases nothing", async () => {
    await tab.clickLink("Continue to apply");
    await tab.fillField("Maximum number of requests to rerun", "0");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("The plan now has 1 rerun, which is more than the maximum of 0.");
    await tab.clickButton("Go back");
    await tab.fillField("Maximum number of requests to rerun", "7");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("It loses 2 honest requests and keeps 1, or up to 7.");
    await tab.getField("Keep the marked writes to pinned fields").check();
    await tab.getField("Compensate these effects").check();
    await tab.clickButton("Apply the repair");
    assert.equal(await tab.page.locator("dialog input:invalid").getAttribute("name"), "allow_moved_requests");
    assert.equal((await cluster.callAdmin("/repairs/1")).state, "planned");
    await tab.getField("Move requests to other keys").check();
    await tab.clickButton("Apply the repair");
    await tab.waitForText("The repair is done.");
    const [entry] = (await cluster.callAdmin("/audit?action=repair.apply&limit=1")).items;
    assert.match(entry.details, /at most 7 reruns/);
    assert.deepEqual([await hasChildRun("due"), await hasChildRun("timer"), receivedIds.size], [true, false, 1]);
  });

  it("releases a held effect and a held child from the worklist", async () => {
    await tab.openPage("Summary");
    await tab.waitForText("Still held: 1 effect and 1 child request.");
    await tab.openPage("Worklist");
    await tab.waitForText(/^\d of \d effects? and 1 of 1 child request open\.$/);
    await tab.page.getByRole("button", { name: "Release effect" }).click();
    await tab.fillField("Why it is released", "The seat is free");
    await tab.page.keyboard.press("Enter");
    await waitUntil(
      async () => receivedIds.size,
      (size) => size === 2,
    );
    await tab.clickButton("Release held_child command child requests of s0");
    await tab.waitForDialogText("Release 1 child request?");
    await tab.fillField("Why it is released", "The timer is needed");
    await tab.page.keyboard.press("Enter");
    await tab.waitForText("No effect is open.");
    await waitForAdmin("/status", (status) => status.pending_sends === 1);
  });

  it("releases the held effects with the apply", async () => {
    await runCommand("eve", "s0", "flags", createSet("open", 0));
    await runCommand("buyer", "s0", "order", createGuardedCall("open", createEmit("confirmed")));
    await planReplay("eve");
    await tab.waitForMetric("Held effects", "1");
    await tab.clickLink("Continue to apply");
    await tab.clickButton("Apply…");
    await tab.getField("Release what the repair holds, at its commit").check();
    await tab.clickButton("Apply the repair");
    await waitForAdmin("/repairs/2", (repair) => repair.state === "done");
    await waitUntil(
      async () => receivedIds.size,
      (size) => size === 3,
    );
  });

  it("does not show released work as held", async () => {
    await openFragment("/repairs/1");
    await tab.waitForText("Nothing is held any more.");
    assert.equal((await tab.readTable("Held at the commit")).length, 2);
    await tab.clickLink("s1/reservation");
    assert.equal((await tab.readTable("Effects"))[0][0], "held at commit");
  });

  it("names a stopped shard for which the Apply dialog waits, and continues when it is back", async () => {
    await runCommand("owner", "s0", "flags", createSet("sale", 1));
    await runCommand("trudy", "s0", "flags", createSet("sale", 0));
    await runCommand(
      "buyer",
      "s1",
      "cart",
      createGuardedCall("sale", createEmit("sold"), createSend("t", HOUR_MILLIS)),
    );
    await planReplay("trudy");
    await tab.waitForMetric("Kept", "1");
    await tab.clickLink("Continue to apply");
    await tab.getButton("Apply…").waitFor();
    await cluster.stopNode("s0-0");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("These figures are incomplete: shard s0-0 did not answer.");
    await tab.getField("Release what the repair holds, at its commit").waitFor();
    await tab.clickButton("Go back");
    await cluster.callAdmin("/repairs/3/apply", {});
    await tab.waitForText("The apply stopped, and no data changed");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("Waiting for s0-0 (down).");
    cluster.startNode("s0-0");
    await tab.waitForDialogText("The plan holds 1 effect and 1 child request.");
    for (const checkbox of await tab.page.locator("dialog input:invalid").all()) await checkbox.check();
    await tab.clickButton("Apply the repair");
    await tab.waitForText("The repair is done.");
  });

  it("counts no held child of another repair, and keeps the release checked after a refusal", async () => {
    await runCommand("oscar", "s1", "other", createSet("value", 1));
    await planReplay("oscar");
    await tab.clickLink("Continue to apply");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("The plan holds nothing so far.");
    const release = tab.getField("Release what the repair holds, at its commit");
    await release.check();
    await tab.page.route("**/apply", (route) => route.fulfill({ status: 409, json: { message: "refused" } }), {
      times: 1,
    });
    await tab.clickButton("Apply the repair");
    await tab.waitForDialogText("refused");
    assert.equal(await release.isChecked(), true);
    await tab.clickButton("Apply the repair");
    await tab.waitForText("The repair is done.");
  });

  it("says what a revert restores, also on the reverted repair", async () => {
    await tab.clickButton("Revert…");
    await tab.clickButton("Plan the revert");
    await tab.waitForMetric("Restored", "1");
    await tab.page.getByRole("term").filter({ hasText: "Restored" }).locator("+ dd a").click();
    assert.deepEqual(
      (await tab.readTable("Kept requests")).map((row) => [row[2], row[5]]),
      [["oscar", "yes"]],
    );
    await tab.clickLink("Continue to apply");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("This revert restores 1 request that repair 4 removed. That includes the marked ones");
    await tab.clickButton("Apply the repair");
    await tab.getButton("Resubmit…").waitFor();
    assert.equal(await tab.getButton("Revert…").count(), 0);
    await openFragment("/repairs/4");
    await tab.waitForText("Repair 5 is a revert of this repair, and has restored 1 request.");
  });

  it("links the count of the requests that now fail to their rows", async () => {
    const addToText = { op: "add", field: "text", delta: 1 };
    await runCommand("peggy", "s0", "flags", createSet("limit", 1), { op: "set", field: "text", value: "x" });
    await runCommand("victor", "s0", "flags", createSet("limit", 0));
    await runCommand("failing", "s0", "a", createGuardedCall("limit", addToText));
    await runCommand("differing", "s0", "b", createGuardedCall("limit"));
    await planReplay("victor");
    await tab.waitForMetric("Other response", "2");
    await tab.page.getByRole("term").filter({ hasText: "Now failing" }).locator("+ dd a").click();
    assert.deepEqual(
      (await tab.readTable("Changed responses")).map((row) => row[2]),
      ["failing"],
    );
  });

  it("shows the flags of expired records and of a restored cluster", async () => {
    const gaps = { incomplete: true, incomplete_reasons: ["records have expired"] };
    await tab.page.route(/\/repairs\/3\/(summary|worklist)(\?|$)/, async (route) => {
      const json = await (await route.fetch()).json();
      for (const section of [json.honest_requests, json.lost_replies]) if (section) Object.assign(section, gaps);
      for (const item of json.items ?? []) item.may_have_other_id = true;
      await route.fulfill({ json });
    });
    await openFragment("/repairs/3");
    await tab.waitForText("The counts of honest requests may be too low: records have expired.");
    await tab.waitForText("More replies may have been lost: records have expired.");
    await tab.openPage("Worklist");
    await tab.waitForText("may have executed it under another id");
    await tab.page.getByRole("button", { name: "Release effect" }).click();
    await tab.waitForDialogText("may have executed it under another id");
    await tab.clickButton("Go back");
  });

  it("asks for a new review of a row that has changed", async () => {
    const json = { error: "stale_review", message: "it differs from reviewed_digest" };
    await tab.page.route("**/sign-offs", (route) => route.fulfill({ status: 409, json }), { times: 1 });
    await tab.page.getByRole("button", { name: "Sign off effect" }).click();
    await tab.fillField("What was done about it", "Sent by hand");
    await tab.page.keyboard.press("Enter");
    await tab.waitForDialogText("Go back, and review the row as it is now.");
    await tab.clickButton("Go back");
  });

  // This test and the next are expected failures, for known issues. Each fails once its inner assertion holds.
  it("says which kept requests are corrected", async () => {
    await openFragment("/repairs/1/export");
    const row = tab.page.getByRole("row", { name: /^Replayed requests/ });
    const csv = await tab.downloadFile(row.getByRole("button", { name: "Export CSV" }));
    assert.match(csv, /"response_changed"/);
    assert.throws(() => assert.match(csv, /"corrected"/), assert.AssertionError);
  });

  it("names the id under which a released child runs", async () => {
    const [row] = (await cluster.callAdmin("/repairs/1/worklist?status=held_child&limit=1")).items;
    assert.throws(() => assert.ok("released_request_id" in row), assert.AssertionError);
  });

  it("exports the external calls and the orphans", async () => {
    await openFragment("/repairs/1/export");
    for (const name of [/^External calls/, /^Orphans/]) {
      const button = tab.page.getByRole("row", { name }).getByRole("button", { name: "Export CSV" });
      assert.match(await tab.downloadFile(button), /^"request_id",/);
    }
  });

  it("links the count of lost replies to their list", async () => {
    await tab.page.route(/\/repairs\/1\/summary/, async (route) => {
      const json = await (await route.fetch()).json();
      if (json.lost_replies) json.lost_replies.total = 1;
      await route.fulfill({ json });
    });
    await openFragment("/repairs/1");
    await tab.clickLink("Review the lost replies");
    await tab.waitForText("No reply was lost.");
  });

  it("offers the confirmation that a stopped shard requires, and commits with it", async () => {
    await runCommand("owner", "s0", "flags", createSet("offer", 1));
    await runCommand("eve", "s0", "flags", createSet("offer", 0));
    await runCommand("buyer", "s1", "basket", createGuardedCall("offer", createEmit("offered")));
    await planReplay("eve");
    await tab.waitForMetric("Kept", "1");
    await tab.clickLink("Continue to apply");
    await tab.getButton("Apply…").waitFor();
    await cluster.stopNode("s0-0");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("These figures are incomplete: shard s0-0 did not answer.");
    assert.equal(await tab.page.locator("dialog input:invalid").count(), 1, "the number of required confirmations");
    await tab.getField("Compensate these effects").check();
    await tab.clickButton("Apply the repair");
    await tab.waitForText("The repair is committed");
    cluster.startNode("s0-0");
    await tab.waitForText("The repair is done.");
  });

  it("had no script error", () => assert.deepEqual(tab.problems, []));
});
