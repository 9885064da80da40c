mod cheating;
mod evaluation;
mod tampering;
mod views;
