//! Tests of the public interface.

mod agreement;
mod checkpoints;
mod configuration;
mod epoch_rules;
mod group;
mod model_check;
mod node_speed;
mod placement;
mod proposals;
mod restarts;
mod results;
mod seal_arrivals;
mod sealing;
mod stored_formats;
mod tenure;
mod upgrade;
mod version_recording;
