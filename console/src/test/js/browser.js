// Drives the console in the Chromium that is installed. Elements are found as a user finds them: by role and label.

import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";

const ACTION_TIMEOUT_MILLIS = 60_000;

export function launchBrowser() {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.UNTAINT_CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath)
    throw new Error("chromium is not on PATH. Install it, or set UNTAINT_CHROMIUM to a browser's path.");
  return chromium.launch({ executablePath, args: ["--disable-quic"] });
}

/** One tab, with a storage of its own. It records every request and every error of the page. */
export class ConsoleTab {
  /** @type {string[]} */
  requestUrls = [];
  /** Uncaught errors, violations of the Content-Security-Policy, and dialogs that injected code opened. @type {string[]} */
  problems = [];

  /** @param {import("playwright-core").Page} page */
  constructor(page) {
    this.page = page;
    page.setDefaultTimeout(ACTION_TIMEOUT_MILLIS);
    page.on("request", (request) => this.requestUrls.push(request.url()));
    page.on("pageerror", (error) => this.problems.push(String(error.stack)));
    page.on("dialog", (dialog) => dialog.dismiss().then(() => this.problems.push(`dialog: ${dialog.message()}`)));
    page.on("console", (message) => {
      if (message.type() === "error" && !message.text().startsWith("Failed to load resource"))
        this.problems.push(message.text());
    });
  }

  /** @param {import("playwright-core").Browser} browser @param {string} url */
  static async open(browser, url) {
    const tab = new ConsoleTab(await browser.newPage({ viewport: { width: 1280, height: 900 } }));
    await tab.page.goto(url);
    return tab;
  }

  /** @param {string} token */
  async signIn(token) {
    await this.fillField("Admin token", token);
    await this.page.keyboard.press("Enter");
  }

  /** Follows a link of a navigation bar, and waits until its page is rendered. @param {string} name */
  async openPage(name) {
    await this.page.getByRole("navigation").getByRole("link", { name, exact: true }).click();
    await this.page.locator("nav [aria-current]").getByText(name, { exact: true }).waitFor();
  }

  /** @param {string} name */
  getButton(name) {
    return this.page.getByRole("button", { name, exact: true });
  }

  /** @param {string} name */
  clickButton(name) {
    return this.getButton(name).click();
  }

  /** @param {string} name */
  clickLink(name) {
    return this.page.getByRole("link", { name, exact: true }).first().click();
  }

  /** @param {string} label */
  getField(label) {
    return this.page.getByLabel(label, { exact: true });
  }

  /** @param {string} label @param {string} value */
  async fillField(label, value) {
    // Unlike a click, fill does not wait until a modal dialog has closed, and the inert field would lose the text.
    await this.getField(label).click();
    await this.getField(label).fill(value);
  }

  /** @param {string | RegExp} text */
  waitForText(text) {
    return this.page.getByText(text).first().waitFor();
  }

  /** A notice that disappears moves the elements below it, which could happen during a click. @param {string} text */
  waitForRemoval(text) {
    return this.page.getByText(text).waitFor({ state: "detached" });
  }

  /** @param {string} text */
  waitForDialogText(text) {
    return this.page.getByRole("dialog").getByText(text).first().waitFor();
  }

  /** @param {string} label @param {string} expected */
  waitForMetric(label, expected) {
    return this.waitForText(new RegExp(`^${label}${expected}$`));
  }

  /** Returns the cells of the first table in a card, once it has one. @param {string} cardTitle */
  async readTable(cardTitle) {
    const body = this.page.getByRole("region", { name: cardTitle, exact: true }).locator("tbody").first();
    return body.evaluate((element) =>
      [...element.children].map((row) => [...row.children].map((cell) => cell.textContent ?? "")),
    );
  }

  /** Returns the content of the file that a button downloads. @param {import("playwright-core").Locator} button */
  async downloadFile(button) {
    const [download] = await Promise.all([this.page.waitForEvent("download"), button.click()]);
    return readFile(await download.path(), "utf8");
  }
}
