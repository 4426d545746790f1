//! Limits what each tenant, and all tenants together, can take of one resource.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use pagestore_platform::sync::Mutex;
use pagestore_types::ApiError;

use crate::Tenant;

pub struct TenantBudget {
    unit: &'static str,
    max_tenant_cost: usize,
    max_total_cost: usize,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    /// It has no zero.
    tenant_costs: BTreeMap<Tenant, usize>,
    total_cost: usize,
}

/// Returns its cost to the budget when it is dropped.
pub struct TenantPermit {
    budget: Arc<TenantBudget>,
    pub tenant: Tenant,
    cost: usize,
}

impl TenantBudget {
    /// `unit` names what a cost counts.
    pub fn new(unit: &'static str, max_tenant_cost: usize, max_total_cost: usize) -> Arc<Self> {
        Arc::new(Self { unit, max_tenant_cost, max_total_cost, usage: Mutex::default() })
    }

    /// A tenant without a permit always gets one, so the others cannot lock it out. `cost` is positive.
    pub fn try_acquire(
        self: &Arc<Self>,
        tenant: Tenant,
        cost: usize,
    ) -> Result<TenantPermit, ApiError> {
        let Usage { tenant_costs, total_cost } = &mut *self.usage.lock();
        let tenant_cost = tenant_costs.entry(tenant).or_default();
        let Self { unit, max_tenant_cost, max_total_cost, .. } = **self;
        if *tenant_cost > 0
            && (*tenant_cost + cost > max_tenant_cost || *total_cost + cost > max_total_cost)
        {
            return Err(ApiError::throttled(format!(
                "the token has {tenant_cost} {unit}; the limit is {max_tenant_cost}, and \
                 {max_total_cost} for all tokens"
            )));
        }
        (*tenant_cost, *total_cost) = (*tenant_cost + cost, *total_cost + cost);
        Ok(TenantPermit { budget: self.clone(), tenant, cost })
    }
}

impl Drop for TenantPermit {
    fn drop(&mut self) {
        let mut usage = self.budget.usage.lock();
        usage.total_cost -= self.cost;
        if let Entry::Occupied(mut entry) = usage.tenant_costs.entry(self.tenant) {
            *entry.get_mut() -= self.cost;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_budget_admits_only_a_tenant_without_a_permit() {
        let budget = TenantBudget::new("bytes", 2, 3);
        let acquire_permit = |token_id| budget.try_acquire(Tenant::Prefix { token_id }, 1).ok();
        let permits = [1, 1, 1, 2, 2, 3].map(acquire_permit);
        assert_eq!(permits.each_ref().map(Option::is_some), [true, true, false, true, false, true]);
        drop(permits);
        let usage = budget.usage.lock();
        assert_eq!((usage.total_cost, usage.tenant_costs.len()), (0, 0));
    }
}
