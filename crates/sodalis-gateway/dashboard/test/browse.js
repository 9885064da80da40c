// Runs one scenario in headless Chromium, through a reverse proxy that the scenario can break.
// `crates/sodalis/tests/gateway/dashboard.rs` starts the gateway, and performs each step that the
// scenario names on standard output.

import assert from "node:assert/strict";
import { once } from "node:events";
import { chromium } from "playwright-core";

import { ReverseProxy } from "./proxy.js";
import * as scenarios from "./scenarios.js";

const [executablePath, gatewayUrl, token, scenarioName] = process.argv.slice(2);
const scenario = Object.entries(scenarios).find(([name]) => name === scenarioName)?.[1];
assert(executablePath && gatewayUrl && token && scenario, "usage: browse.js CHROMIUM URL TOKEN SCENARIO");

const proxy = new ReverseProxy(gatewayUrl);
const url = await proxy.startListening();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage();
try {
  page.setDefaultTimeout(120_000);
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) {
      faults.push(message.text());
    }
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(url)) {
      faults.push(`outside request to ${request.url()}`);
    }
  });
  await page.goto(url);
  await scenario({
    page,
    proxy,
    waitForText: (selector, hasText) => page.locator(selector, { hasText }).waitFor(),
    signIn: async (text = token) => {
      await page.fill("#token", text);
      await page.press("#token", "Enter");
    },
    runStep: async (name) => {
      console.log(name);
      await once(process.stdin, "data");
    },
  });
  assert.deepEqual(faults, []);
} catch (error) {
  console.error(await page.innerText("body"));
  throw error;
} finally {
  await browser.close();
  proxy.stopListening();
  process.stdin.destroy();
}
