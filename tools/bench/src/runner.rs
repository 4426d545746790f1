//! The phases of one run: start, initial load, streams and events, verification, shutdown.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use futures::future::OptionFuture;
use pagestore_client::Client;
use tokio_util::sync::CancellationToken;

use crate::{
    BenchError, BenchOptions, Report, Workload,
    actions::ActionRunner,
    client_command::repeat_client_command,
    cluster::{
        Cluster,
        cpu_layout::{CpuLayout, list_allowed_cpus, pin_current_thread},
    },
    context::{Clock, RunContext, Violations},
    generator::{GeneratorPool, get_quantile_ms},
    host_noise::BareExchange,
    measurements::{ActionOutcome, ActionSample, Measurements, convert_to_mib},
    monitor::Monitor,
    plan::Plan,
    report::{RunConditions, statistics::Summary},
    resources::sample_resources,
    run_record::RunRecord,
    workload::{Event, InitialState, OperationKind, format_variant},
};

const BASELINE_LEAD_S: f64 = 0.6;

/// Runs a workload and blocks until it ends, or until `stop` is cancelled. Progress goes to
/// standard error. The `workload`, `roofline` and `report` options are not used.
pub fn run_workload(
    workload: Workload,
    options: &BenchOptions,
    stop: &CancellationToken,
) -> Result<Report, BenchError> {
    record_run(workload, options, stop).map(Report::new)
}

pub(crate) fn record_run(
    mut workload: Workload,
    options: &BenchOptions,
    stop: &CancellationToken,
) -> Result<RunRecord, BenchError> {
    let deviations = apply_overrides(&mut workload, options);
    let cpus = list_allowed_cpus().map_err(BenchError::for_system("list the CPUs"))?;
    let layout = match options.existing.controller {
        Some(_) => CpuLayout::share(&cpus),
        None => CpuLayout::divide(&cpus, workload.cluster.server_count, workload.cluster.cpu_count)
            .with_log_servers(workload.cluster.log_server_count),
    };
    // A thread of its own leaves the caller's CPU affinity and runtime alone.
    let run_on_support_cpus = || {
        pin_current_thread(&layout.support)
            .map_err(BenchError::for_system("set the CPU affinity"))?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(BenchError::for_system("start a runtime"))?;
        runtime.block_on(run_on_cluster(workload, deviations, options, &layout, stop))
    };
    std::thread::scope(|scope| scope.spawn(run_on_support_cpus).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

async fn run_on_cluster(
    workload: Workload,
    mut deviations: Vec<String>,
    options: &BenchOptions,
    layout: &CpuLayout,
    stop: &CancellationToken,
) -> Result<RunRecord, BenchError> {
    let acquisition = stop.run_until_cancelled(Cluster::acquire(&workload, options, layout));
    let cluster = acquisition.await.ok_or(BenchError::Interrupted)??;
    deviations.extend(cluster.describe_unenforced_limit());

    let context = Arc::new(RunContext {
        parent_ids: Default::default(),
        plan: Arc::new(Plan::for_shard(workload, options.existing.shard.unwrap_or_default())),
        client_config: cluster.client_config.clone(),
        clock: Clock::default(),
        violations: Violations::default(),
        name_prefix: format!("bench-{:012x}", rand::random::<u64>() >> 16),
    });
    let thread_count =
        options.generator_threads.map_or(layout.get_generator_thread_count(), usize::from);
    let generator = GeneratorPool::start(&context, layout, thread_count)?;
    let client = Client::connect(context.create_client_config()).await;
    let client = client.map_err(BenchError::for_request("reach the controller"))?;
    let actions = ActionRunner::new(&context, &cluster, &generator, client.clone());
    let mut monitor = Monitor::new(&context, &cluster);

    let phases = Phases {
        context: &context,
        cluster: &cluster,
        generator: &generator,
        actions: &actions,
        client: &client,
        layout,
    };
    let result = tokio::select! {
        biased;
        () = stop.cancelled() => Err(BenchError::Interrupted),
        error = cluster.wait_for_unexpected_exit() => Err(error),
        result = phases.run_all(&mut monitor, options) => result,
    };
    // A demonstration that is stopped with its cluster must not wait for that cluster.
    if cluster.launched.is_none() && !options.existing.keep_databases && !stop.is_cancelled() {
        actions.delete_all_databases().await;
    }
    let (initial_load_s, measurements) = result?;
    monitor.read_peak_memory();

    let lag = &monitor.totals.send_lag;
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| Some(get_quantile_ms(lag, quantile)));
    let conditions = RunConditions {
        deviations,
        notes: list_notes(&context.plan.workload, layout),
        cpus: layout.clone(),
        generator_thread_count: thread_count,
        initial_load_s,
        send_lag_ms: Summary {
            count: lag.len() as usize,
            mean: Some(lag.mean() / 1e6),
            p50,
            p99,
            p999,
            max,
        },
        bare_exchange_ms: Summary::compute(&mut monitor.bare_exchanges_ms),
        servers: monitor.server_usage,
    };
    Ok(RunRecord {
        workload: context.plan.workload.clone(),
        shard: context.plan.shard,
        start_at: options.existing.start_at,
        measurements,
        violations: context.violations.get_summaries(),
        conditions,
    })
}

struct Phases<'a> {
    context: &'a RunContext,
    cluster: &'a Cluster,
    generator: &'a GeneratorPool,
    actions: &'a ActionRunner<'a>,
    client: &'a Client,
    layout: &'a CpuLayout,
}

impl Phases<'_> {
    /// Returns the duration of the initial load and the samples.
    async fn run_all(
        &self,
        monitor: &mut Monitor<'_>,
        options: &BenchOptions,
    ) -> Result<(f64, Measurements), BenchError> {
        let load_start = Instant::now();
        tokio::select! {
            result = self.load_initial_databases() => result?,
            never = monitor.watch_local_disks() => match never {},
        }
        let initial_load_s = load_start.elapsed().as_secs_f64();
        let duration_s = self.context.plan.workload.duration_s;
        eprintln!("loaded in {initial_load_s:.1} s; running for {duration_s} s");

        if let Some(start_at) = options.existing.start_at {
            // The baseline is taken shortly before the start, and may take up to its timeout.
            sleep_until_unix_time(start_at - BASELINE_LEAD_S).await.ok();
            monitor.take_baseline().await;
            sleep_until_unix_time(start_at).await?;
        } else {
            monitor.take_baseline().await;
        }
        let exchange = BareExchange::start(self.context.plan.workload.page_size)
            .map_err(BenchError::for_system("start the bare socket exchange"))?;
        self.context.clock.start();
        let observe_action = |event: &Event, sample: &ActionSample| {
            if options.narrate {
                print_action(event, sample);
            }
        };
        let (context, nodes) =
            (self.context, self.cluster.launched.as_ref().map(|cluster| &cluster.nodes));
        let sampling =
            nodes.zip(context.plan.workload.resources.as_ref()).map(|(nodes, settings)| {
                sample_resources(context, nodes, self.client, settings.interval_s)
            });
        let client_command = (nodes.zip(options.launch.client_command.as_deref()))
            .map(|(nodes, command)| repeat_client_command(context, nodes, self.layout, command));
        let (stream_result, actions, (), resource_samples, _) = tokio::join!(
            self.generator.run_streams(),
            self.actions.run_events(&observe_action),
            monitor.observe_run(self.generator, exchange),
            OptionFuture::from(sampling),
            OptionFuture::from(client_command),
        );
        stream_result?;
        monitor.totals.add(&self.generator.take_statistics());

        eprintln!("comparing the sampled pages with the reference replay");
        let measurements = self.generator.finish().await?;
        if self.cluster.launched.is_some() {
            let shutdown_times = self.cluster.stop_servers().await?;
            for (usage, (_, time)) in monitor.server_usage.iter_mut().zip(shutdown_times) {
                let shutdown_ms = *usage.shutdown_ms.insert(time.as_secs_f64() * 1e3);
                self.context.check_shutdown_time(&usage.id, shutdown_ms);
            }
        }
        let cluster_samples = std::mem::take(&mut monitor.samples);
        let resource_samples = resource_samples.unwrap_or_default();
        Ok((
            initial_load_s,
            Measurements { actions, cluster_samples, resource_samples, ..measurements },
        ))
    }

    async fn load_initial_databases(&self) -> Result<(), BenchError> {
        let plan = &self.context.plan;
        for (state, label) in [(InitialState::Cold, "cold "), (InitialState::Warm, "")] {
            let slots = plan
                .list_own_slots()
                .map(|index| &plan.slots[index])
                .filter(|slot| slot.initial_state == state);
            let page_counts = Vec::from_iter(slots.map(|slot| u64::from(slot.initial_page_count)));
            if page_counts.is_empty() {
                continue;
            }
            let size_mib = convert_to_mib(
                page_counts.iter().sum::<u64>() * u64::from(plan.workload.page_size),
            );
            let (name, count) = (&plan.workload.name, page_counts.len());
            eprintln!("{name}: loading {count} {label}databases, {size_mib:.0} MiB");
            self.actions.load_databases(state).await?;
            if state == InitialState::Cold {
                eprintln!("restarting the servers with empty disks");
                for (id, time) in self.cluster.restart_with_empty_disks().await? {
                    self.context.check_shutdown_time(id, time.as_secs_f64() * 1e3);
                }
            }
        }
        Ok(())
    }
}

/// Fails if that time has passed.
async fn sleep_until_unix_time(time_s: f64) -> Result<(), BenchError> {
    let delay = (UNIX_EPOCH + Duration::from_secs_f64(time_s)).duration_since(SystemTime::now());
    let delay =
        delay.map_err(|error| BenchError::LateStart { delay_s: error.duration().as_secs_f64() })?;
    tokio::time::sleep(delay).await;
    Ok(())
}

/// Returns a description of each override that prevents a pass.
pub(crate) fn apply_overrides(workload: &mut Workload, options: &BenchOptions) -> Vec<String> {
    let mut deviations = Vec::new();
    workload.seed = options.seed.unwrap_or(workload.seed);
    if let Some(scale) = options.rate_scale.filter(|&scale| scale != 1.0) {
        workload.streams.iter_mut().for_each(|stream| stream.rate_per_s *= scale);
        deviations.push(format!("the rates are scaled by {scale}"));
    }
    if let Some(scale) = options.read_rate_scale.filter(|&scale| scale != 1.0) {
        let reads =
            workload.streams.iter_mut().filter(|stream| stream.operation == OperationKind::Read);
        reads.for_each(|stream| stream.rate_per_s *= scale);
        deviations.push(format!("the read rates are scaled by {scale}"));
    }
    if let Some(duration_s) = options.duration_s.filter(|&value| value != workload.duration_s) {
        deviations.push(format!("duration_s is {duration_s} instead of {}", workload.duration_s));
        workload.set_duration(duration_s);
    }
    let cpu_count = &mut workload.cluster.cpu_count;
    if let Some(count) = options.server_cpus.map(usize::from).filter(|count| count != cpu_count) {
        deviations.push(format!("cpu_count is {count} instead of {cpu_count}"));
        *cpu_count = count;
    }
    deviations
}

fn list_notes(workload: &Workload, layout: &CpuLayout) -> Vec<String> {
    let mut notes = Vec::new();
    let actual_count = layout.count_server_cpus();
    let allowed_count = workload.cluster.server_count * workload.cluster.cpu_count;
    if (1..allowed_count).contains(&actual_count) {
        notes.push(format!(
            "the servers share {actual_count} CPUs; the workload allows {allowed_count}"
        ));
    }
    if !layout.is_generator_exclusive {
        notes.push("the generator has no CPUs of its own".to_owned());
    }
    notes
}

fn print_action(event: &Event, sample: &ActionSample) {
    let outcome = match sample.outcome {
        ActionOutcome::Completed => format!("took {:.0} ms", sample.action_ms),
        ActionOutcome::Skipped => "was skipped: nothing is eligible".to_owned(),
        ActionOutcome::Cancelled => "was cancelled by a delete".to_owned(),
        ActionOutcome::Failed => "failed".to_owned(),
    };
    eprintln!("        {} {} {outcome}", format_variant(event.action), sample.target);
}
