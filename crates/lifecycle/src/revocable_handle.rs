//! Access to a resource that shutdown can withdraw.
//!
//! Invariant: `enter` reads `is_revoked` after it has entered the gate. Once `revoke` has returned,
//! every operation that can still reach the resource is therefore listed among the gate's holders.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::{Gate, GateClosed, GateGuard};

/// Owns a resource that can be reached only by entering a gate, once per operation.
pub struct RevocableHandle<T> {
    gate: Gate,
    is_revoked: AtomicBool,
    resource: T,
}

impl<T> RevocableHandle<T> {
    pub fn new(gate: Gate, resource: T) -> Self {
        Self { gate, is_revoked: AtomicBool::new(false), resource }
    }

    /// Returns the resource and a guard that must live until `operation` has finished.
    ///
    /// Fails if the gate is closed or the handle is revoked.
    pub fn enter(&self, operation: &'static str) -> Result<(&T, GateGuard), GateClosed> {
        let guard = self.gate.enter(operation)?;
        if self.is_revoked.load(Ordering::Acquire) {
            return Err(GateClosed);
        }
        Ok((&self.resource, guard))
    }

    /// Makes every later [`Self::enter`] fail, whether or not the gate is closed.
    pub fn revoke(&self) {
        self.is_revoked.store(true, Ordering::Release);
    }
}
