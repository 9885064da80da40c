//! Tests of the public interface.

mod configuration;
mod epoch_rules;
mod model_check;
mod placement;
mod results;
