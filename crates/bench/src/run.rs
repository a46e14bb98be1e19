//! One timed run, and the search over several.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail};
use conclave_runtime::{Instant, Runtime};
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use crate::Bench;
use crate::client::{Connection, Failure};
use crate::desk::{ALL_REQUESTS, Brief, Desk, TRANSFERS};
use crate::hosts::{Hosts, watch};
use crate::journal::{Journal, Senders};
use crate::report::{Run, grouped, milliseconds};
use crate::statements::Dialect;
use crate::tally::{Latencies, Recent, Tally, Window, no_latencies};
use crate::timeline::{POINTS_PER_SECOND, Point};
use crate::worker::{ClientSlot, Worker, open};
use crate::workload::SERIES_COUNT;

/// After the end, what was due may still be sent for this long,
const SENDING_GRACE: Duration = Duration::from_secs(1);
/// and what was sent is waited for this long.
const ANSWERING_GRACE: Duration = Duration::from_secs(30);

/// A second. It keeps a thread about half busy.
const SINGLE_CALLS_PER_THREAD: u32 = 40_000;

const LOGINS_AT_ONCE: usize = 16;
const FIRST_SEARCH_RATE: u32 = 10_000;

/// A search ends when it knows the highest rate to within this share.
const SEARCH_PRECISION: f64 = 0.05;

/// A worker's thread and its open connections, before the run's times are known.
struct Crew {
    runtime: Runtime,
    hosts: Hosts,
    senders: Senders,
    client_slots: Vec<(ClientSlot, Result<Connection, Failure>)>,
}

impl Bench {
    /// Doubles the rate until a run misses the limit, then halves the gap. Returns every run.
    pub(crate) async fn search(&mut self) -> Result<Vec<Run>> {
        let (mut kept, mut missed, mut runs) = (0, None, Vec::new());
        let mut rate = self.options.rate.unwrap_or(FIRST_SEARCH_RATE);
        loop {
            let run = self.run(Some(rate)).await?;
            self.options.say(format_args!("{}", run.one_line()));
            // The first run meets cold caches, so it alone gets a second chance.
            let is_repeated = runs.is_empty() && !run.kept_limit;
            if run.kept_limit {
                kept = rate;
            } else if !is_repeated {
                missed = Some(rate);
            }
            let is_void = !run.problems.is_empty();
            runs.push(run);
            rate = match missed {
                _ if is_void => return Ok(runs),
                None if is_repeated => rate,
                None => rate.saturating_mul(2),
                Some(missed)
                    if f64::from(missed - kept)
                        > (f64::from(missed) * SEARCH_PRECISION).max(20.0) =>
                {
                    kept.midpoint(missed)
                }
                Some(_) => return Ok(runs),
            };
        }
    }

    pub(crate) async fn run(&mut self, rate: Option<u32>) -> Result<Run> {
        let scope = self.runtime.scope();
        let crews = self.open_connections(&scope.runtime(), rate).await?;
        self.wait_for_start().await;
        (self.on_start)();
        let start = self.runtime.now();
        let measure_from = start + self.options.warmup;
        let end = measure_from + self.options.duration;
        let window = Window { start, measure_from, end, limit: self.options.p99 };
        self.watch_hosts(&scope.runtime(), &crews);
        let series = self.runtime.random_in(1..SERIES_COUNT);
        let workers: Vec<_> = (crews.into_iter().zip(0..))
            .map(|(crew, worker)| {
                let mut traffic = self.options.traffic();
                traffic.rising = self.options.rising_keys.then_some(crew.senders);
                if self.options.apart {
                    let share =
                        crew.client_slots.len() as f64 / f64::from(self.options.connections);
                    traffic = self.options.case.traffic_apart(traffic, worker, share);
                }
                self.start(
                    crew,
                    Journal { series, worker, traffic, fates: Vec::new() },
                    rate,
                    window,
                )
            })
            .collect();

        let timeline = self.follow(&workers, window, rate).await;
        let measured = self.runtime.now().min(end) - measure_from;
        self.wind_down(&workers, end).await;
        drop(scope);
        let mut tally = Tally::new(window, self.dialer.target.hosts.len());
        for worker in workers {
            let mut desk = worker.desk.lock();
            desk.abandon(self.runtime.now());
            tally.add(&desk.tally);
            Arc::make_mut(&mut self.journals).push(desk.journal.clone());
        }
        Ok(Run::new(rate, measured, self.options.p99, &tally, timeline))
    }

    fn dialect(&self) -> Dialect {
        Dialect {
            workload: self.workload,
            form: self.options.form,
            with_reads: self.options.full_mix,
            with_retention: self.options.retired > 0,
        }
    }

    fn threads(&self, rate: Option<u32>) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let is_single = (self.options.pipeline, self.options.batch) == (1, 1);
        let each = if is_single { SINGLE_CALLS_PER_THREAD } else { 5 * SINGLE_CALLS_PER_THREAD };
        let requests = if self.options.full_mix { ALL_REQUESTS } else { TRANSFERS };
        let peak = u64::from(rate.unwrap_or(u32::MAX)) * u64::from(self.options.bursts * requests);
        let wanted = peak.div_ceil((each * TRANSFERS).into()) as usize;
        let usual = wanted.clamp(cores.div_ceil(8), cores.div_ceil(4)).min(255);
        self.options.threads.map_or(usual, usize::from)
    }

    /// Opens every connection before the run begins. Instances that are down are left out.
    async fn open_connections(&self, runtime: &Runtime, rate: Option<u32>) -> Result<Vec<Crew>> {
        let total = self.options.connections as usize;
        let (threads, dialect) = (self.threads(rate).min(total), self.dialect());
        let host_count = self.dialer.target.hosts.len();
        let runtimes = Vec::from_iter((0..threads).map(|_| runtime.dedicated("bench")));
        let of_each: Vec<_> = match self.options.apart {
            true => self.options.case.connections_of_each(total).collect(),
            false => {
                (0..threads).map(|it| total * it / threads..total * (it + 1) / threads).collect()
            }
        };
        let crews = of_each.into_iter().map(|numbers| {
            let thread = numbers.start.midpoint(numbers.end) * threads / total;
            let (runtime, dialer) = (runtimes[thread].clone(), self.dialer.clone());
            runtime.clone().spawn_owned(async move {
                let senders = Senders { first: numbers.start, count: numbers.len() };
                let client_slots =
                    stream::iter(numbers.enumerate()).map(|(index, number)| {
                        let (client_slot, runtime, dialer) =
                            (ClientSlot { index, home: number % host_count }, &runtime, &dialer);
                        async move {
                            (client_slot, open(runtime, dialer, client_slot.home, &dialect).await)
                        }
                    });
                let client_slots = client_slots.buffer_unordered(LOGINS_AT_ONCE).collect().await;
                Crew { runtime, hosts: Hosts::new(host_count), senders, client_slots }
            })
        });
        let crews = try_join_all(crews).await?;
        let client_slots = || crews.iter().flat_map(|crew| &crew.client_slots);
        for (host, address) in self.dialer.target.hosts.iter().enumerate() {
            let outcomes = || {
                client_slots()
                    .filter(|(client_slot, _)| client_slot.home == host)
                    .map(|(_, outcome)| outcome)
            };
            let Some(failure) = outcomes().find_map(|outcome| outcome.as_ref().err()) else {
                continue;
            };
            if outcomes().any(Result::is_ok) || client_slots().all(|(_, outcome)| outcome.is_err())
            {
                bail!("cannot open {total} connections: {address}: {failure}");
            }
            self.options.say(format_args!("starting without {address}: {failure}"));
        }
        Ok(crews)
    }

    pub(crate) async fn wait_for_start(&self) {
        let Some(seconds) = self.options.start_at else { return };
        let start = UNIX_EPOCH + Duration::from_secs(seconds);
        match start.duration_since(self.runtime.wall_clock()) {
            Ok(wait) => self.runtime.sleep(wait).await,
            Err(late) => self.options.say(format_args!("starting {:.1?} late", late.duration())),
        }
    }

    /// With one server there is nowhere else to go, so it is never given up.
    fn watch_hosts(&self, runtime: &Runtime, crews: &[Crew]) {
        let host_count = self.dialer.target.hosts.len();
        for host in (0..host_count).filter(|_| host_count > 1) {
            let copies: Vec<Hosts> = crews.iter().map(|crew| crew.hosts.clone()).collect();
            let (own, dialer, patience) =
                (runtime.clone(), self.dialer.clone(), self.options.patience);
            runtime.spawn(async move { watch(&own, &dialer, host, patience, &copies).await });
        }
    }

    fn start(
        &self,
        crew: Crew,
        journal: Journal,
        rate: Option<u32>,
        window: Window,
    ) -> Arc<Worker> {
        let Crew { runtime, hosts, client_slots, .. } = crew;
        let share = client_slots.len() as f64 / f64::from(self.options.connections);
        let has_report = self.options.full_mix && !self.options.no_report && journal.worker == 0;
        let brief = Brief {
            workload: journal.traffic.on(self.workload),
            history: (self.kept_history().start, self.history),
            full_mix: self.options.full_mix,
            batch: self.options.batch as usize,
            rate: rate.map(|rate| f64::from(rate) * share),
            bursts: self.options.bursts,
            hosts: self.dialer.target.hosts.len(),
            connections: client_slots.len(),
        };
        let desk = Desk::new(brief, journal, window);
        let (dialer, depth) = (self.dialer.clone(), self.options.pipeline as usize);
        let dialect = Dialect { workload: brief.workload, ..self.dialect() };
        let worker = Worker::new(runtime.clone(), dialer, dialect, depth, hosts, desk);
        let worker = Arc::new(worker);
        for (client_slot, connection) in client_slots {
            runtime.spawn(worker.clone().drive(client_slot, connection.ok()));
        }
        runtime.spawn(worker.clone().release_arrivals(brief.connections));
        if has_report {
            runtime.spawn(worker.clone().report());
        }
        worker
    }

    /// Records the timeline and shows progress, until the end or until a search has seen enough.
    async fn follow(
        &self,
        workers: &[Arc<Worker>],
        window: Window,
        rate: Option<u32>,
    ) -> Vec<Point> {
        let interval = Duration::from_secs(1) / POINTS_PER_SECOND;
        let planned = f64::from(rate.unwrap_or(0)) * self.options.duration.as_secs_f64();
        let (mut timeline, mut second, mut last) = (Vec::new(), no_latencies(), window.start);
        let hosts = self.dialer.target.hosts.len();
        let mut recent = Recent::new(hosts);
        for tick in 1.. {
            self.runtime.sleep_until(window.end.min(window.start + interval * tick)).await;
            let (now, mut late) = (self.runtime.now(), 0);
            for worker in workers {
                let tally = &mut worker.desk.lock().tally;
                recent.take_from(&mut tally.recent);
                late += tally.counts.late;
            }
            // After a hiccup here, a sliver of time would give a meaningless rate.
            if now - last >= interval / 2 {
                let at = (now - window.start).as_secs_f64() - self.options.warmup.as_secs_f64();
                timeline.push(Point::new(at, now - last, &recent));
                second += &recent.latencies;
                (last, recent) = (now, Recent::new(hosts));
            }
            if tick % POINTS_PER_SECOND == 0 && !self.options.search {
                self.show_second(
                    tick / POINTS_PER_SECOND,
                    &second,
                    now <= window.measure_from + interval / 2,
                );
                second.reset();
            }
            if now >= window.end || (self.options.search && late as f64 > planned / 50.0) {
                break;
            }
        }
        timeline
    }

    fn show_second(&self, second: u32, latencies: &Latencies, is_warmup: bool) {
        let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| milliseconds(latencies, share));
        self.options.say(format_args!(
            "{second:>5} s {:>9} settled   p50 {median:>7.1} ms   p99 {p99:>7.1} ms   longest {longest:>7.1} ms{}",
            grouped(latencies.len()),
            if is_warmup { "   (warm-up)" } else { "" },
        ));
    }

    async fn wind_down(&self, workers: &[Arc<Worker>], end: Instant) {
        let ended = self.runtime.now();
        let sending_grace = if ended < end { Duration::ZERO } else { SENDING_GRACE };
        for grace in [sending_grace, ANSWERING_GRACE] {
            loop {
                self.runtime.sleep(Duration::from_millis(10)).await;
                let is_idle = workers.iter().all(|worker| worker.desk.lock().is_idle());
                if is_idle || self.runtime.now() >= ended + grace {
                    break;
                }
            }
            workers.iter().for_each(|worker| worker.desk.lock().close(self.runtime.now()));
        }
    }
}
