mod cheating;
mod evaluation;
mod tampering;
mod views;
mod word_gates;
mod word_messages;
