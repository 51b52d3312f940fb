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
    await tab.openPage("Worklist");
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

  it("had no script error", () => assert.deepEqual(tab.problems, []));
});
