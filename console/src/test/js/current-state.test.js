// What pages and dialogs say when the cluster changes after they were rendered, on two log groups and with a receiver of
// effects. Each test continues from the state that the previous one left.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, describe, it } from "node:test";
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
  waitForHeldCount,
} from "./script-fixture.js";

const READER_COUNT = 120;
const KEY_WITH_LINE_BREAK = "line\nbreak";
const PRECISE_PAYLOAD = '{"amount":12345678901234567.891,"fee":0.10000000000000000001}';
const READ_RATE = { op: "call", service: "s1", key: "shop", ops: [{ op: "get", field: "rate" }] };
const NOTE_LABEL = "What was done about it";

/** Emits an email only once the forged stock is undone, so a resubmit holds it. */
function createConditionalEmit() {
  const check = { op: "at_least", field: "stock", value: 0, stop_if_false: true };
  return { op: "call", service: "s1", key: "shop", ops: [check, createEmit("in stock")] };
}

/** Changes the responses to a path while check runs. @param {string} path @param {object} members @param {() => Promise<void>} check */
async function overrideResponse(path, members, check) {
  const json = { ...(await cluster.callAdmin(path)), ...members };
  await tab.page.route(`**/v1${path}`, (route) => route.fulfill({ json }));
  await check();
  await tab.page.unrouteAll({ behavior: "wait" });
}

/** Returns the rows of all pages of a card's list. @param {string} cardTitle @param {number} rowCount */
async function readAllPages(cardTitle, rowCount) {
  const card = tab.page.getByRole("region", { name: cardTitle, exact: true });
  const rows = await tab.readTable(cardTitle);
  while (rows.length < rowCount) {
    await card.getByRole("button", { name: "Next" }).click();
    await card.getByText(new RegExp(`^${rows.length + 1}–`)).waitFor();
    rows.push(...(await tab.readTable(cardTitle)));
  }
  await card.getByText(`of ${rowCount} rows`).waitFor();
  return rows;
}

describe("the console's current state", () => {
  before(startFixture);
  after(stopFixture);

  it("confirms a lift with the effects that are held when its dialog opens, and then executes them", async () => {
    await runCommand("suspect", "s0", "flag", { op: "set", field: "value", value: 1 });
    await runCommand("other", "s0", "other", { op: "set", field: "value", value: 1 });
    await cluster.callAdmin("/containments", { principal: "suspect" });
    await waitForHeldCount(0);
    await tab.openPage("Contain");
    await tab.waitForText("In force. 0 effects");
    const emitHeld = () => runCommand("reader", "s0", "flag", { op: "get", field: "value" }, createEmit("held"));
    await emitHeld();
    await emitHeld();
    await waitForHeldCount(2);
    await tab.waitForText("In force. 2 effects");
    await tab.clickButton("Lift suspect");
    assert.equal(await tab.getField("Release at most").inputValue(), "2");
    await tab.waitForDialogText("2 effects and 0 child requests held.");

    await emitHeld();
    await waitForHeldCount(3);
    await tab.clickButton("Lift and release effects");
    await tab.waitForDialogText("3 effects and 0 child requests held.");
    await tab.waitForDialogText("nothing was released");
    await cluster.callAdmin("/containments/lift", { principal: "other" });
    assert.equal(receivedIds.size, 0);
    await tab.clickButton("Lift and release effects");
    await tab.waitForText("No principal is contained.");
    await cluster.waitUntilIdle();
    assert.equal(receivedIds.size, 3);

    await tab.openPage("Audit");
    assert.deepEqual(
      (await tab.readTable("Actions")).slice(0, 3).map((row) => [row[3], row[4], row[5].split(":")[0]]),
      [
        ["principal suspect", "by all containments together, 3 effects and 0 child requests are held", "accepted"],
        ["principal other", "the principal was not contained, so nothing changed", "accepted"],
        ["principal suspect", "/v1/containments/lift", "nothing was released"],
      ],
    );
  });

  it("shows the time by which a nested write is selected", async () => {
    const forgeries = [
      { op: "set", field: "rate", value: 99 },
      { op: "set", field: "stock", value: -1 },
    ];
    const nestedWrite = { op: "call", service: "s1", key: "shop", ops: forgeries };
    await runCommand(
      "attacker",
      "s0",
      KEY_WITH_LINE_BREAK,
      { op: "set", field: "a", value: 1 },
      { op: "sleep", ms: 50 },
      nestedWrite,
    );
    await openFragment("/key-history?service=s1&key=shop");
    const [[, time]] = await tab.readTable("Steps and repairs");
    await tab.openPage("Select");
    await tab.fillField("Principal", "attacker");
    await tab.fillField("From", time);
    await tab.clickButton("Count matches");
    await tab.waitForMetric("Requests to mark", "1");
    await tab.getField("Mode").selectOption("remove");
    await tab.clickButton("Plan the repair");
    await tab.waitForMetric("Requests to undo", "1");
  });

  it("says that a preview is older than its plan, and confirms an apply with current figures", async () => {
    await tab.openPage("Effects");
    await tab.waitForText("The requests emitted no effect as of this preview.");
    await runCommand("buyer", "s0", "precise", READ_RATE, createEmit("decimals"));
    // The application emits only integers and strings.
    await tab.page.route("**/effects?*", async (route) => {
      const response = await route.fetch();
      await route.fulfill({ response, body: (await response.text()).replace('"decimals"', PRECISE_PAYLOAD) });
    });
    await waitForAdmin("/repairs/1", (repair) => repair.tainted_requests === 2);
    await cluster.waitUntilIdle();
    await tab.waitForText("The plan has grown by 1 request since the preview");
    await tab.clickButton("Refresh preview");
    await tab.waitForRemoval("The plan has grown");
    assert.equal((await tab.readTable("Effects"))[0][3], PRECISE_PAYLOAD);
    await tab.page.unrouteAll({ behavior: "wait" });

    await tab.openPage("Apply");
    await tab.waitForText("You reviewed 2 requests");
    for (let index = 0; index < READER_COUNT; index++)
      await runCommand("buyer", `s${index % 2}`, `order-${index}`, READ_RATE, createEmit(`order ${index}`));
    await runCommand("late", "s0", "late", READ_RATE, { op: "set", field: "status", value: "old" });
    await runCommand("buyer", "s0", "first", createConditionalEmit());
    await runCommand("delayed", "s0", "second", createConditionalEmit());
    const total = READER_COUNT + 5;
    await waitForAdmin("/repairs/1", (repair) => repair.tainted_requests === total);
    await cluster.waitUntilIdle();
    await tab.waitForText(`The plan has grown by ${total - 2} requests`);
    await tab.clickButton("Apply…");
    await tab.waitForDialogText(`The plan now has ${total} requests, which is more than the maximum of 102.`);
    await tab.clickButton("Go back");
    await tab.waitForMetric("Exposed queries", "0");
    await tab.fillField("Maximum number of requests to undo", "200");
    await tab.clickButton("Apply…");
    await tab.waitForDialogText(`This undoes ${total} requests, or up to 200`);
    await tab.waitForDialogText(`${READER_COUNT + 1} effects cannot be reversed.`);
    await tab.clickButton("Apply the repair");
    await tab.waitForText("The repair is done.");
  });

  it("says that a blocked repair has committed", () =>
    overrideResponse("/repairs/1", { state: "blocked", blocked_on: ["s0-0"] }, async () => {
      await tab.waitForText("The repair is committed, and every new request sees it. Waiting for s0-0.");
      await tab.waitForText("Committed: every new request sees the repair.");
    }));

  it("explains a key with a line break, and names the repair in its history", async () => {
    const query = new URLSearchParams({ service: "s0", key: KEY_WITH_LINE_BREAK, field: "a" });
    await openFragment(`/repairs/1/explain?${query}`);
    await tab.waitForText("Selected as malicious.");
    assert.equal(await tab.getField("Key").inputValue(), "line\\u000abreak");
    await tab.clickButton("Explain");
    await tab.waitForText("Selected as malicious.");
    await openFragment(`/key-history?${query}`);
    const [repairRow] = await tab.readTable("Steps and repairs");
    assert.equal(repairRow[0], "Repair 1");
    assert.match(repairRow[5], /^\d{4}-.*Z$/);
  });

  it("creates one plan of a resubmit after a lost response, and applies nothing", async () => {
    await openFragment("/repairs/1");
    await tab.page.route("**/v1/repairs/1/resubmit", (route) => route.fetch().then(() => route.abort()), { times: 1 });
    await tab.clickButton("Resubmit…");
    await tab.fillField("Fields to pin", "s0/serial");
    await tab.clickButton("Plan the resubmit");
    await tab.waitForDialogText("The action may have taken effect.");
    await tab.clickButton("Plan the resubmit");
    await tab.page.getByRole("heading", { name: "Repair 2" }).waitFor();
    await tab.waitForMetric("Kept", String(READER_COUNT + 4));
    assert.equal((await cluster.callAdmin("/repairs/2")).state, "planned");
  });

  it("lists each changed response and effect once, and audits no page as an export", async () => {
    await tab.openPage("Responses");
    const responses = await readAllPages("Changed responses", READER_COUNT + 4);
    assert.equal(new Set(responses.map((row) => row[0])).size, READER_COUNT + 4);
    await tab.openPage("Effects");
    const effects = await readAllPages("Effects", READER_COUNT + 3);
    assert.equal(new Set(effects.map((row) => row[5])).size, READER_COUNT + 3);
    await tab.openPage("Find");
    await tab.fillField("Request id", " ");
    await tab.clickButton("Open");
    await tab.waitForText("The request id is blank.");
    assert.deepEqual((await cluster.callAdmin("/audit?action=export&limit=10")).items, []);
  });

  it("lists held effects on the worklist, and repeats a refused sign-off with the new count", async () => {
    const receivedCount = receivedIds.size;
    await cluster.callAdmin("/repairs/2/apply", {});
    await waitForAdmin("/repairs/2", (repair) => repair.state === "done");
    await openFragment("/repairs/2/summary");
    await tab.page.getByRole("term").filter({ hasText: "Held effects" }).locator("+ dd a").click();
    assert.equal(await tab.getField("Status").inputValue(), "held");
    await tab.waitForText("1–2 of 2 rows");
    await tab.page.getByRole("row", { name: /^held Not executed/ }).waitFor();
    await tab.clickButton("Sign off all held email effects of s1");
    await tab.fillField(NOTE_LABEL, "Not needed");
    const [{ effect_id: effectId }] = (await cluster.callAdmin("/repairs/2/worklist?status=held&limit=1")).items;
    await cluster.callAdmin("/repairs/2/worklist/sign-offs", { effect_ids: [effectId], note: "Sent manually" });
    await tab.waitForText("1 of 2 effects open.");
    await tab.page.getByRole("dialog").getByRole("button", { name: "Sign off" }).click();
    await tab.waitForDialogText("Sign off 1 effect?");
    await tab.waitForDialogText("nothing is signed off");
    await tab.page.getByRole("dialog").getByRole("button", { name: "Sign off" }).click();
    await tab.waitForText("No effect is open.");
    assert.equal(receivedIds.size, receivedCount);
  });

  it("keeps the secret of a token after a second click", async () => {
    await tab.openPage("Tokens");
    await tab.fillField("Name", "olga");
    await tab.clickButton("Create token");
    await tab.waitForText("Copy the token now");
    await tab.clickButton("Create token");
    assert.equal(await tab.page.locator(".secret").count(), 1);
  });

  it("marks the state as outdated while its node does not respond", async () => {
    await tab.openPage("Overview");
    await tab.waitForText("All shards are up.");
    const node = new EventTarget();
    const resumption = once(node, "resume");
    await tab.page.route("**/v1/status", (route) => resumption.then(() => route.continue()));
    const outdatedStatus = tab.page.locator(".outdated").getByText("All shards are up.");
    await outdatedStatus.waitFor();
    await tab.waitForText(/^Outdated: this is the state as of \d{4}-/);
    node.dispatchEvent(new Event("resume"));
    await outdatedStatus.waitFor({ state: "detached" });
    await tab.page.unrouteAll({ behavior: "wait" });
  });

  it("calls no shard down before a new coordinator has heartbeats, and names a dead log node", async () => {
    const { shards } = await cluster.callAdmin("/placement");
    const silentShards = shards.map((/** @type {object} */ shard) => ({ ...shard, serving: false }));
    await overrideResponse("/placement", { awaits_heartbeats: true, shards: silentShards }, async () => {
      await tab.openPage("Placement");
      await tab.waitForMetric("Shards down", "unknown");
      assert.deepEqual(
        (await tab.readTable("Shards")).map((row) => row[1]),
        ["unknown", "unknown"],
      );
    });
    cluster.signalNode("log-1-2", "SIGKILL");
    await tab.waitForText(/^Log nodes down or not ready: log-1-2$/);
  });

  it("had no script error", () => assert.deepEqual(tab.problems, []));
});
