// A confirmation is bound to the figures that the operator has seen.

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
  waitForHeldCount,
} from "./script-fixture.js";

/** Each sample must be right. There are several, since a periodic trace can hide a stale preview in one of them. */
const DIALOG_SAMPLE_COUNT = 20;

/** Plans the repair of one write by a new principal. @param {string} principal also the key of the write */
async function createPlan(principal) {
  await runCommand(principal, "s0", principal, { op: "set", field: "value", value: 1 });
  const { id } = await cluster.callAdmin("/repairs", { selector: { principal }, apply: false });
  const path = `/repairs/${id}`;
  await waitForAdmin(path, (repair) => repair.state === "planned");
  return {
    path,
    taintRequest: () => runCommand("reader", "s0", principal, { op: "get", field: "value" }, createEmit(principal)),
    /** @param {number} count */
    waitForTrace: (count) => waitForAdmin(path, (repair) => repair.tainted_requests === count),
  };
}

describe("the console's reviews", () => {
  before(startFixture);
  after(stopFixture);

  it("does not confirm the reloaded figures with the second click of a double click", async () => {
    await runCommand("clicker", "s0", "click", { op: "set", field: "value", value: 1 });
    await cluster.callAdmin("/containments", { principal: "clicker" });
    await waitForHeldCount(0);
    await openFragment("/contain");
    await tab.clickButton("Lift clicker");
    await tab.waitForDialogText("0 effects and 0 child requests held.");
    await runCommand("reader", "s0", "click", { op: "get", field: "value" }, createEmit("unseen"));
    await waitForHeldCount(1);
    // Counts submissions, and clicks the reloaded button as soon as it exists, before any timer can run.
    const submissions = await tab.page.getByRole("dialog").evaluateHandle((dialog) => {
      const counter = { count: 0 };
      dialog.addEventListener("submit", () => counter.count++);
      const observer = new MutationObserver(() => {
        if (!dialog.textContent?.includes("1 effect and 0 child requests held.")) return;
        observer.disconnect();
        dialog.querySelector("button")?.click();
      });
      observer.observe(dialog, { childList: true });
      return counter;
    });
    await tab.clickButton("Lift and release effects");
    await tab.waitForText(/nothing was released|No principal is contained/);
    await tab.waitForText(/1 effect and 0 child requests held\.|No principal is contained/);
    assert.deepEqual(await submissions.jsonValue(), { count: 1 });
    await tab.getButton("Lift and release effects").click({ trial: true });
    await tab.getButton("Lift and release effects").hover();
    await tab.page.mouse.down({ clickCount: 2 });
    await tab.page.mouse.up({ clickCount: 2 });
    assert.deepEqual(await submissions.jsonValue(), { count: 1 });
    await tab.clickButton("Lift and release effects");
    await tab.waitForText("No principal is contained.");
  });

  it("does not lift a containment that was created after the lift was sent", async () => {
    const body = { principal: "repeater" };
    await runCommand("repeater", "s0", "repeat", { op: "set", field: "value", value: 1 });
    await cluster.callAdmin("/containments", body);
    await waitForHeldCount(0);
    await tab.page.route("**/v1/containments/lift", async (route) => {
      await cluster.callAdmin("/containments/lift", body);
      await cluster.callAdmin("/containments", body);
      await waitForHeldCount(0);
      await route.continue();
    });
    await openFragment("/contain");
    await tab.clickButton("Lift repeater");
    await tab.clickButton("Lift and release effects");
    await tab.waitForDialogText("Another change was accepted meanwhile");
    await tab.page.unrouteAll({ behavior: "wait" });
    assert.match(JSON.stringify(await cluster.callAdmin("/containments")), /"repeater"/);
    await tab.page.keyboard.press("Escape");
    await tab.page.getByRole("dialog").waitFor({ state: "hidden" });
    await cluster.callAdmin("/containments/lift", body);
  });

  it("does not lift a containment that was created after its dialog opened", async () => {
    const body = { principal: "returner" };
    await runCommand("returner", "s0", "return", { op: "set", field: "value", value: 1 });
    await cluster.callAdmin("/containments", body);
    await waitForHeldCount(0);
    await openFragment("/contain");
    await tab.clickButton("Lift returner");
    await tab.waitForDialogText("0 effects and 0 child requests held.");
    await cluster.callAdmin("/containments/lift", body);
    await cluster.callAdmin("/containments", body);
    await waitForHeldCount(0);
    await tab.clickButton("Lift and release effects");
    await tab.waitForDialogText("was lifted or changed after this dialog opened");
    assert.match(JSON.stringify(await cluster.callAdmin("/containments")), /"returner"/);
    await tab.page.keyboard.press("Escape");
    await tab.page.getByRole("dialog").waitFor({ state: "hidden" });
    await cluster.callAdmin("/containments/lift", body);
  });

  it("keeps the review of a refresh on a list tab when someone else refreshes", async () => {
    const { path, taintRequest, waitForTrace } = await createPlan("refresher");
    await openFragment(`${path}/apply`);
    await tab.waitForText("You reviewed 1 request");
    await tab.openPage("Effects");
    await tab.waitForText("The requests emitted no effect as of this preview.");
    await taintRequest();
    await waitForTrace(2);
    await tab.waitForText("The plan has grown by 1 request");
    await tab.clickButton("Refresh preview");
    await tab.waitForText("1–1 of 1 row");
    await taintRequest();
    await waitForTrace(3);
    await cluster.callAdmin(`${path}/summary?refresh=true`);
    await tab.openPage("Apply");
    assert.equal(await tab.getField("Maximum number of requests to undo").inputValue(), "102");
    await tab.waitForText("The plan has grown by 1 request");
    await cluster.callAdmin(`${path}/cancel`, {});
  });

  it("counts in the Apply dialog the requests that were tainted after the plan's last trace", async () => {
    const { path, taintRequest, waitForTrace } = await createPlan("recent");
    await openFragment(`${path}/apply`);
    let requestCount = 1;
    // Taints a request just after a trace, and before the server gets the dialog's call.
    await tab.page.route("**/summary?refresh=true", async (route) => {
      await taintRequest();
      await waitForTrace(++requestCount);
      await taintRequest();
      requestCount++;
      await route.continue();
    });
    for (let sample = 0; sample < DIALOG_SAMPLE_COUNT; sample++) {
      await tab.clickButton("Apply…");
      const description = await tab.page.getByText(/This undoes \d+/).innerText();
      await tab.clickButton("Go back");
      const shownCount = Number(/This undoes (\d+)/.exec(description)?.[1]);
      assert.equal(shownCount, requestCount, `the dialog omits ${requestCount - shownCount} of the requests`);
    }
    await tab.page.unrouteAll({ behavior: "wait" });
    await cluster.callAdmin(`${path}/cancel`, {});
  });

  it("refreshes the Apply dialog's preview only after a running computation has ended", async () => {
    const { path } = await createPlan("running");
    await openFragment(`${path}/apply`);
    await tab.page.getByRole("button", { name: "Apply…" }).waitFor();
    let isRunning = true;
    /** @type {boolean[]} */
    const refreshesWhileRunning = [];
    await tab.page.route("**/summary*", async (route) => {
      const isRefresh = route.request().url().endsWith("refresh=true");
      if (isRefresh) refreshesWhileRunning.push(isRunning);
      if (isRefresh || !isRunning) return route.continue();
      const summary = await cluster.callAdmin(`${path}/summary`);
      isRunning = false;
      return route.fulfill({ json: { ...summary, ready: false, changes: null } });
    });
    await tab.clickButton("Apply…");
    await tab.waitForDialogText("This undoes 1 request");
    await tab.clickButton("Go back");
    await tab.page.unrouteAll({ behavior: "wait" });
    assert.deepEqual(refreshesWhileRunning, [false]);
    await cluster.callAdmin(`${path}/cancel`, {});
  });

  it("offers no sign-off for a withheld effect whose request is undone", async () => {
    const { path } = await createPlan("undone");
    await cluster.callAdmin(`${path}/apply`, {});
    await waitForAdmin(path, (repair) => repair.state === "done");
    const effect = {
      effect_id: "e0000000000000001",
      request_id: "r0000000000000001",
      service: "s0",
      type: "email",
      payload: "forged",
      status: "new_effect",
      undone_by_repair: "99",
      open: false,
      sign_off: null,
    };
    await tab.page.route(
      (url) => url.pathname.endsWith("/worklist"),
      (route) => route.fulfill({ json: { items: [effect], next_cursor: null, total: 1 } }),
    );
    await openFragment(`${path}/worklist`);
    await tab.waitForText("Do not execute it: repair 99 has undone its request.");
    assert.equal(await tab.page.getByRole("button", { name: /^Sign off/ }).count(), 0);
    await tab.page.unrouteAll({ behavior: "wait" });
  });

  it("gives a button whose label changes its new action", async () => {
    const clickedLabel = await tab.page.evaluate(async () => {
      const { src } = /** @type {HTMLScriptElement} */ (document.querySelector("script[type=module]"));
      const { patchContent } = await import(new URL("ui/dom.js", src).href);
      const { createButton } = await import(new URL("ui/forms.js", src).href);
      const container = document.createElement("div");
      let clicked = "";
      for (const label of ["Sign off", "Add note"])
        patchContent(
          container,
          createButton(label, () => (clicked = label)),
        );
      container.querySelector("button")?.click();
      return clicked;
    });
    assert.equal(clickedLabel, "Add note");
  });

  it("had no script error", () => assert.deepEqual(tab.problems, []));
});
