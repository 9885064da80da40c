//! The descent, on shares and in plaintext, against an oracle that works on sets of prefixes.

mod capacities;
mod compact_root;
mod exactness;
mod faulty_members;
mod methods;
mod opened_values;
mod oracle;
mod overloaded_member;
mod streaming;
mod support;
mod sweeps;
mod tampering;
