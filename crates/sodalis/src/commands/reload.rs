//! `sodalis reload`.

use sodalis_gateway::ReloadStatus;
use ureq::http::Method;

use crate::gateway_client::GatewayArguments;

pub fn run_command(gateway: GatewayArguments) -> anyhow::Result<()> {
    let status: ReloadStatus = gateway.call_api(Method::POST, "/v1/reload", None::<&()>)?;
    println!("The gateway has reloaded its configuration.");
    if !status.restart_keys.is_empty() {
        println!("These keys change only at a restart: {}", status.restart_keys.join(", "));
    }
    Ok(())
}
