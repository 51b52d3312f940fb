// One incident from the first search to the audit log, in a real browser against a real cluster. Each test continues
// from the state that the previous one left.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { ConsoleTab, launchBrowser } from "./browser.js";
import { startCluster } from "./cluster.js";

const ATTACKER = "<img src=x onerror=alert(1)>";
const HOSTILE_KEY = "=1+1 <script>alert(2)</script>?a=b&c#d%\u202egpj.exe";
const HOSTILE_TEXT = '"><svg onload=alert(3)>';
const DISPLAYED_KEY = HOSTILE_KEY.replace("\u202e", "\\u202e");
const LARGE_INTEGER = 9_223_372_036_854_775_001n;
const ORDER_COUNT = 60;
const PRICE_CENTS = 1000;

/** @type {Awaited<ReturnType<typeof startCluster>>} */
let cluster;
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {ConsoleTab} */
let operator;
/** @type {ConsoleTab} */
let viewer;
const tokens = { operator: "", viewer: "" };
const requestIds = { forgedRate: "", legitimate: "", checkout: "" };

/** @param {string} order */
function buyListing(order) {
  return cluster.callGateway(`buyer-${order}`, "checkout", { order, listing: "lamp" });
}

/** Five commands of the attacker, of which one is legitimate, and orders that are settled at a forged payout rate. */
async function createIncident() {
  const listing = { id: "lamp", seller: "ada", priceCents: PRICE_CENTS, addedStock: 1000 };
  await cluster.callGateway("ada", "open_shop", { shop: { address: "Oslo", payoutRate: 8000, listings: [listing] } });
  requestIds.forgedRate = (
    await cluster.callGateway(ATTACKER, "set_payout_rate", { id: "ada", number: 9900 })
  ).requestId;
  requestIds.legitimate = (await cluster.callGateway(ATTACKER, "set_address", { id: "ada", text: "Bergen" })).requestId;
  await cluster.callGateway(ATTACKER, "set_address", { id: HOSTILE_KEY, text: HOSTILE_TEXT });
  await cluster.callGateway(ATTACKER, "grant_points", { id: "eve", number: LARGE_INTEGER });
  await cluster.callGateway(ATTACKER, "grant_points", { id: "bob", number: 900 });
  await cluster.callGateway("support", "grant_points", { id: "bob", number: -600 });
  for (let index = 0; index < ORDER_COUNT; index++)
    requestIds.checkout = (await buyListing(`order-${index}`)).requestId;
  await cluster.callGateway("auditor", "view_account", { id: "eve" });
  await cluster.waitUntilIdle();
}

/** @param {string} name @param {"viewer" | "operator"} role */
async function createToken(name, role) {
  await operator.fillField("Name", name);
  await operator.getField("Role").selectOption(role);
  await operator.clickButton("Create token");
  await operator.getButton(`Revoke ${name}`).waitFor();
  const secret = operator.page.locator(".secret").filter({ hasNotText: tokens.operator || "no token yet" });
  return secret.innerText();
}

/** @param {string[]} names */
async function assertViewerLacksButtons(...names) {
  for (const name of names) assert.equal(await viewer.page.getByRole("button", { name }).count(), 0, name);
}

describe("the console", () => {
  before(async () => {
    cluster = await startCluster();
    await createIncident();
    browser = await launchBrowser();
    operator = await ConsoleTab.open(browser, cluster.adminUrls[0]);
    viewer = await ConsoleTab.open(browser, cluster.adminUrls[1]);
  });

  after(() => browser?.close());

  it("is served by every log node with a strict Content-Security-Policy", async () => {
    for (const url of cluster.adminUrls) {
      const policy = (await fetch(url)).headers.get("Content-Security-Policy") ?? "";
      assert.match(policy, /^default-src 'none'.*trusted-types 'none'/);
      assert.doesNotMatch(policy, /unsafe|\*/);
    }
  });

  it("refuses a wrong token, and creates named ones", async () => {
    await operator.signIn("wrong");
    await operator.waitForText("does not know this token");
    await operator.signIn(cluster.rootToken);
    await operator.waitForText("No repair yet");
    await operator.openPage("Tokens");
    tokens.operator = await createToken("olga", "operator");
    tokens.viewer = await createToken("victor", "viewer");
    await operator.clickButton("Sign out");
    await operator.signIn(tokens.operator);
    await viewer.signIn(tokens.viewer);
    await operator.page.getByRole("banner").getByText("olga").waitFor();
  });

  it("shows a call tree and a key's history", async () => {
    await operator.openPage("Find");
    await operator.fillField("Request id", requestIds.checkout);
    await operator.clickButton("Open");
    await operator.waitForText(/^order\/checkout order-59 · call \d/);
    await operator.waitForText(/^writepaid_cents absent → 1000$/);
    await operator.openPage("Key history");
    await operator.fillField("Service", "loyalty");
    await operator.fillField("Key", "eve");
    await operator.clickButton("Show history");
    const [[, , principal, , operations]] = await operator.readTable("Steps and repairs");
    assert.deepEqual([principal, operations], [ATTACKER, `writepoints absent add ${LARGE_INTEGER}`]);
  });

  it("finds a principal's requests, and refuses an ambiguous time", async () => {
    await operator.openPage("Find");
    await operator.fillField("Principal", ATTACKER);
    await operator.fillField("From", "2020-01-01 10:00");
    await operator.page.keyboard.press("Enter");
    await operator.waitForText("is ambiguous");
    await operator.fillField("From", "1h ago");
    await operator.page.keyboard.press("Enter");
    await operator.waitForText("1–5 of 5 rows");
    await operator.clickButton(`Exclude ${requestIds.legitimate}`);
  });

  it("contains the principal", async () => {
    await operator.clickLink("Contain this principal");
    await operator.clickButton("Contain");
    await operator.waitForText("In force.");
    await cluster.callGateway(ATTACKER, "grant_points", { id: "eve", number: 1 }, 403);
  });

  it("asks before it contains an unknown principal, or narrows a containment", async () => {
    await operator.fillField("Principal", "support ");
    await operator.clickButton("Contain");
    await operator.waitForText("starts or ends with white space");
    await operator.clickButton("Contain it anyway");
    await operator.getButton("Lift support").waitFor();
    await operator.fillField("Compromised since", "1m ago");
    await operator.clickButton("Contain");
    await operator.waitForText("Narrow the containment?");
    assert.equal(await operator.getField("Release at most").inputValue(), "0");
    await operator.clickButton("Go back");
    await operator.clickButton("Lift support");
    await operator.fillField("Release at most", "-1");
    await operator.clickButton("Lift and release effects");
    await operator.waitForText("“Release at most” must not be negative");
    await operator.fillField("Release at most", "");
    await operator.clickButton("Lift and release effects");
    await operator.getButton("Lift support").waitFor({ state: "detached" });
  });

  it("selects ids from a file, and names the unknown ones", async () => {
    await viewer.openPage("Select");
    const csv = `\ufeffNote;Request ID\r\n"a;b";${requestIds.forgedRate}\r\nc;r0000000000000001\r\n`;
    await viewer
      .getField("File of ids")
      .setInputFiles({ name: "ids.csv", mimeType: "text/csv", buffer: Buffer.from(csv, "utf16le") });
    await viewer.waitForText("Added 2 request ids.");
    await viewer.clickButton("Count matches");
    await viewer.waitForMetric("Requests to mark", "1");
    await viewer.waitForText("1 unknown id: r0000000000000001");
    await assertViewerLacksButtons("Plan the repair");
  });

  it("plans the repair of a search without its exclusion", async () => {
    await operator.page.goBack();
    await operator.clickButton("Select these requests");
    await operator.clickButton("Count matches");
    await operator.waitForMetric("Requests to mark", "4");
    await operator.waitForMetric("Excluded", "1");
    await operator.getField("Mode").selectOption("remove");
    await operator.clickButton("Plan the repair");
    await operator.waitForMetric("Requests to undo", String(4 + ORDER_COUNT));
  });

  it("previews the spread, the broken rule and the exposed query", async () => {
    await operator.waitForText(
      `This removal loses ${ORDER_COUNT} honest requests. A replay would keep up to ${ORDER_COUNT}`,
    );
    await operator.page.getByRole("img", { name: "Tainted writes per service over time" }).waitFor();
    assert.equal(
      await operator.page.locator(".flow").textContent(),
      `gateway/set_payout_rate tainted ${ORDER_COUNT} requests of ledger/settle`,
    );
    const [topField] = await operator.readTable("Fields that spread the most taint");
    assert.deepEqual(topField, ["seller", "ada", "payout_rate", String(ORDER_COUNT)]);
    await operator.clickLink("Review the keys");
    assert.deepEqual(await operator.readTable("Broken rules"), [
      ["loyalty", "bob", "points are not negative", "Show changes"],
    ]);
    await operator.openPage("Exposed queries");
    assert.deepEqual(
      (await operator.readTable("Exposed queries")).map((row) => row[2]),
      ["auditor"],
    );
  });

  it("shows hostile strings as text, and every digit of a 64-bit integer", async () => {
    await operator.openPage("Changes");
    await operator.fillField("Key", "eve");
    await operator.clickButton("Filter");
    assert.equal((await operator.readTable("Changes"))[0][3], String(LARGE_INTEGER));
    await operator.fillField("Key", HOSTILE_KEY);
    await operator.clickButton("Filter");
    const expectedRow = ["seller", DISPLAYED_KEY, "address", JSON.stringify(HOSTILE_TEXT), "absent", "Explain"];
    assert.deepEqual(await operator.readTable("Changes"), [expectedRow]);
    assert.match(await operator.downloadFile(operator.getButton("Export CSV")), /^"?seller"?,"?'=1\+1 <script>/m);
    await operator.clickLink(DISPLAYED_KEY);
    assert.equal(
      (await operator.readTable("Steps and repairs"))[0][4],
      `writeaddress absent → ${JSON.stringify(HOSTILE_TEXT)}`,
    );
    assert.equal(await operator.page.locator("main :is(img, script, svg)").count(), 0);
    await operator.page.goBack();
  });

  it("pages with the keyboard, and explains a tainted request", async () => {
    await operator.openPage("Requests");
    await operator.waitForText("1–50 of 64 rows");
    const firstPage = await operator.readTable("Requests");
    await operator.getButton("Next").press("Enter");
    await operator.waitForText("51–64 of 64 rows");
    assert.equal(new Set([...firstPage, ...(await operator.readTable("Requests"))].map((row) => row[1])).size, 64);
    await operator.page.keyboard.press("Shift+Tab");
    await operator.page.keyboard.press("Enter");
    await operator.waitForText("1–50 of 64 rows");
    await operator.getField("Kind").selectOption("false");
    await operator.clickButton("Filter");
    await operator.page.getByRole("table").getByRole("link", { name: "Explain" }).first().click();
    await operator.waitForText(/^writepayout_rate 8000 → 9900$/);
    assert.match(await operator.page.locator(".chain li.marked").innerText(), new RegExp(requestIds.forgedRate));
  });

  it("offers a viewer no operator action", async () => {
    await viewer.openPage("Contain");
    await viewer.waitForText("In force.");
    await assertViewerLacksButtons("Contain", "Lift");
    await viewer.openPage("Overview");
    await viewer.clickLink("Repair 1");
    await viewer.openPage("Apply");
    await viewer.waitForText("Applying a plan needs an operator token.");
    await assertViewerLacksButtons("Apply", "Cancel repair");
    assert.equal(await viewer.page.getByRole("link", { name: "Tokens" }).count(), 0);
  });

  it("stops an apply whose closure outgrew the reviewed size", async () => {
    await operator.clickLink("Continue to apply");
    await operator.fillField("Maximum number of requests to undo", "64");
    await operator.clickButton("Apply…");
    await operator.waitForDialogText("1 key rule would be broken.");
    await buyListing("late-order");
    await operator.waitForText("4 marked, 65 tainted");
    await operator.clickButton("Apply the repair");
    await operator.waitForText("The apply stopped, and no data changed");
  });

  it("applies the refreshed plan beside live throughput", async () => {
    await operator.clickButton("Refresh preview");
    await operator.waitForText("You reviewed 65 requests");
    await operator.waitForRemoval("The plan has grown");
    await operator.clickButton("Apply…");
    await operator.clickButton("Apply the repair");
    await operator.waitForText("The repair is done.");
    await operator.page.getByRole("img", { name: "Requests per second" }).waitFor();
    assert.equal(JSON.parse((await cluster.callGateway("eve", "view_account", { id: "eve" })).body).points, 0);
    assert.equal(
      JSON.parse((await cluster.callGateway("eve", "view_listing", { id: "lamp" })).body).sellerAddress,
      "Bergen",
    );
  });

  it("signs off the worklist", async () => {
    await viewer.openPage("Worklist");
    await viewer.waitForText("60 of 60 effects open.");
    await assertViewerLacksButtons("Sign off");
    await operator.clickLink("sign off the worklist");
    await operator.page.getByRole("button", { name: "Sign off effect" }).first().click();
    await operator.fillField("What was done about it", HOSTILE_TEXT);
    await operator.page.keyboard.press("Enter");
    await operator.waitForText("59 of 60 effects open.");
    assert.match((await operator.readTable("Effects"))[0][4], /^e[0-9a-f]{16}$/);
    assert.ok((await operator.readTable("Effects"))[0][7].startsWith(`${HOSTILE_TEXT}olga, `));
    await operator.page.getByRole("button", { name: "Sign off all irreversible" }).click();
    await operator.fillField("What was done about it", "Sent a correction");
    await operator.page.keyboard.press("Enter");
    await operator.waitForText("No effect is open.");
  });

  it("exports reports as JSON and CSV", async () => {
    await operator.openPage("Export");
    /** @param {string} report @param {string} name */
    const download = (report, name) =>
      operator.downloadFile(
        operator.page.getByRole("row", { name: new RegExp(`^${report}`) }).getByRole("button", { name }),
      );
    assert.equal(JSON.parse(await download("Summary", "Export JSON")).requests.total, 65);
    assert.match(await download("Changes", "Export JSON"), new RegExp(`"before":${LARGE_INTEGER}`));
    assert.equal((await download("Undone legitimate requests", "Export CSV")).trim().split("\n").length, 1 + 61);
  });

  it("resubmits the settlements at the repaired payout rate", async () => {
    await operator.clickButton("Resubmit…");
    await operator.clickButton("Plan the resubmit");
    await operator.waitForMetric("Kept", "61");
    await operator.waitForMetric("Corrected", "61");
    await operator.waitForMetric("Lost", "0");
    await operator.openPage("Stopped");
    await operator.waitForText("No request is stopped as of this preview.");
    await operator.clickLink("Continue to apply");
    await operator.clickButton("Apply…");
    await operator.waitForText("It loses 0 honest requests and keeps 61, or up to");
    await operator.clickButton("Apply the repair");
    await operator.waitForText("The repair is done.");
    const { body } = await cluster.callGateway("ada", "view_dashboard", { id: "ada" });
    assert.equal(JSON.parse(body).balanceCents, 61 * PRICE_CENTS * 0.8);
    await operator.openPage("Key history");
    await operator.fillField("Service", "ledger");
    await operator.fillField("Key", "ada");
    await operator.clickButton("Show history");
    await operator.waitForText("Since repair 2 instead:");
  });

  it("explains the plan of a revert", async () => {
    await operator.openPage("Overview");
    await operator.clickLink("Repair 1");
    await operator.clickButton("Revert…");
    await operator.clickButton("Plan the revert");
    await operator.waitForMetric("Kept", "65");
    await operator.openPage("Changes");
    const ledgerRow = operator.page.getByRole("row", { name: /^ledger/ }).first();
    await ledgerRow.getByRole("link", { name: "Explain" }).click();
    await operator.waitForText(/Reads .* instead of 8000/);
    await operator.waitForText("An earlier repair had removed it.");
  });

  it("lifts the containment, and cancels a plan", async () => {
    await operator.openPage("Contain");
    await operator.clickButton(`Lift ${ATTACKER}`);
    await operator.clickButton("Lift and release effects");
    await operator.waitForText("No principal is contained.");
    await operator.openPage("Select");
    await operator.clickButton("Clear");
    await operator.fillField("Principal", "support");
    await operator.clickButton("Count matches");
    await operator.fillField("Fields to pin", "ledger/statement_number");
    await operator.clickButton("Plan the repair");
    await operator.waitForText("Pins ledger/statement_number");
    await operator.openPage("Responses");
    await operator.waitForText("No response changes as of this preview.");
    await operator.clickButton("Cancel repair");
    await operator.clickButton("Cancel the repair");
    await operator.waitForText("This repair was cancelled");
  });

  it("lists every action under its actor in the audit log", async () => {
    await viewer.openPage("Audit");
    await viewer.fillField("Actor", "olga");
    await viewer.clickButton("Filter");
    const actions = new Set((await viewer.readTable("Actions")).map((row) => row[2]));
    const expected = [
      "containment.create",
      "containment.lift",
      "export",
      "repair.apply",
      "repair.cancel",
      "repair.create",
      "repair.resubmit",
      "repair.revert",
      "worklist.sign_off",
    ];
    assert.deepEqual([...actions].sort(), expected);
  });

  it("reports a lost connection, and recovers", async () => {
    await viewer.page.context().setOffline(true);
    await viewer.clickButton("Filter");
    await viewer.waitForText("This log node does not respond");
    await viewer.page.context().setOffline(false);
    await viewer.waitForText("repair.apply");
  });

  it("signs out the user of a revoked token", async () => {
    await viewer.openPage("Overview");
    await operator.openPage("Tokens");
    await operator.clickButton("Revoke victor");
    await operator.clickButton("Revoke token");
    await viewer.getField("Admin token").waitFor();
  });

  it("had no script error, contacted only its own node, and put no token in a URL", () => {
    for (const [index, tab] of [operator, viewer].entries()) {
      assert.deepEqual(tab.problems, []);
      assert.deepEqual(new Set(tab.requestUrls.map((url) => new URL(url).origin)), new Set([cluster.adminUrls[index]]));
      for (const token of [cluster.rootToken, ...Object.values(tokens)])
        assert.ok(!tab.requestUrls.join().includes(token));
    }
  });
});
