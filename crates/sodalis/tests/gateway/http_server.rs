//! An HTTP server that runs beside the gateway, until it is dropped.

use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

pub struct HttpServer {
    pub url: String,
    _runtime: Runtime,
}

impl HttpServer {
    pub fn start_router(router: axum::Router) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { url, _runtime: runtime }
    }
}
