// A reverse proxy that serves the gateway under a path prefix, and fails on request.

import { once } from "node:events";
import http from "node:http";

const PATH_PREFIX = "/sodalis";

export class ReverseProxy {
  /** @type {"forward" | "bad-gateway" | "login-page" | "reset" | "hang"} */
  mode = "forward";
  /** The paths to which `mode` applies. */
  pathPattern = /./;
  #server;

  /** @param {string} gatewayUrl */
  constructor(gatewayUrl) {
    this.#server = http.createServer((request, response) => {
      const path = request.url?.slice(PATH_PREFIX.length) ?? "";
      const mode = this.pathPattern.test(path) ? this.mode : "forward";
      if (mode === "forward") {
        const { method, headers } = request;
        const upstream = http.request(gatewayUrl, { path, method, headers }, (answer) =>
          answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)));
        request.pipe(upstream).on("error", () => response.destroy());
      } else if (mode === "reset") {
        response.destroy();
      } else if (mode !== "hang") {
        response.writeHead(mode === "bad-gateway" ? 502 : 200).end("<html><h1>Proxy</h1></html>");
      }
    });
  }

  /** Returns the dashboard's URL. */
  async startListening() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (this.#server.address());
    return `http://127.0.0.1:${port}${PATH_PREFIX}/`;
  }

  stopListening() {
    this.#server.close().closeAllConnections();
  }
}
