//! Tests of the gate, the task scope and the revocable handle.

mod gate_model;
mod shutdown;
