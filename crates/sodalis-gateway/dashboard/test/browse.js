// Drives the dashboard in headless Chromium. `crates/sodalis/tests/gateway/dashboard.rs` starts the
// gateway, and passes the browser's path, the gateway's URL and its token.

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [executablePath, url, token] = process.argv.slice(2);
assert(executablePath && url && token, "usage: browse.js CHROMIUM URL TOKEN");

const browser = await chromium.launch({ executablePath });
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error" && !/status of 40[01]/.test(message.text())) {
      faults.push(message.text());
    }
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(url)) {
      faults.push(`outside request to ${request.url()}`);
    }
  });
  /** @type {(selector: string, text: string | RegExp) => Promise<void>} */
  const waitForText = (selector, hasText) => page.locator(selector, { hasText }).waitFor();

  await page.goto(url);
  await waitForText("#alerts", "needs its API token");
  await page.fill("#token", "wrong");
  await page.click("#login button");
  await waitForText("#alerts", "The token is wrong");
  await page.fill("#token", token);
  await page.click("#login button");

  // No group is reachable, and the private view works.
  await waitForText("#groups", "group a: unreachable");
  await waitForText("#floods", /198\.18\.0\.0\/24\s*ntp/);
  await waitForText("#exporters", "127.0.0.1");
  await waitForText("#blocklist", "Dry run");
  await waitForText("#alerts", "<img src=x onerror=alert(1)>");
  assert.equal(await page.locator("img").count(), 0);

  await waitForText("#figures", "1,000,000");
  await waitForText("#services", /telnet\s*999,999/);
  await waitForText("#page", "1–12 of 1,000,000");
  assert.equal(await page.locator("#sources tbody tr").count(), 12);
  await page.click("#next");
  await waitForText("#page", "13–24 of 1,000,000");
  await page.fill("#search", "12.34");
  await waitForText("#page", "1–12 of 256");
  await page.fill("#search", "12.34.56.78");
  await waitForText("#page", "1–1 of 1");
  await waitForText("#sources", "12.34.56.0/24");
  await page.fill("#search", "<b>bold</b>");
  await waitForText("#sources", "\"<b>bold</b>\" is not an address or prefix");
  await page.fill("#search", "");
  await page.selectOption("#vector", "ntp");
  await waitForText("#sources", /11\.0\.0\.0\/24.*flood/);
  await waitForText("#page", "1–1 of 1");

  await page.locator("#latency rect.failed").dispatchEvent("click");
  await waitForText("#sources", "The epoch is failed, so its sources are unknown.");
  assert.deepEqual(faults, []);
} finally {
  await browser.close();
}
