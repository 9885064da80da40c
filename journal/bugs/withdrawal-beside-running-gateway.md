# Routes stayed withdrawn beside a running gateway

- **Found by** an independent model that checked the clients.
- **Symptom:** after `gateway --withdraw`, BIRD had no route until the list changed, while the gateway reported the output as current.
- **Cause:** the gateway skips an output's command if the rules equal those that it loaded last.
- **Fix:** it also runs the command if the file's modification time has changed since its last update.
- **Rejected:** refusing the withdrawal while the data directory is locked. A gateway that hangs in the kernel keeps that lock.
- **Limit:** a withdrawal during the gateway's own update of that output can be missed.
- **Cost:** two `stat` calls an update.
- **Test:** `running_gateway_loads_its_routes_again_after_a_withdrawal`, and `reproductions/clients/withdraw-beside-running-gateway.py`.
