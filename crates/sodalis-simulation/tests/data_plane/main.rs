//! One fault or one bad request at a time, against the aggregators' share storage and evaluation.

mod bands;
mod cluster;
mod evaluation;
mod four_groups;
mod ingest;
mod storage;
