//! Which parameters there are, their defaults, and what may be set.

use crate::stop::error;

pub(super) const SEARCH_PATH: &str = "search_path";
pub(super) const DEFAULT_PATH: &str = "\"$user\", public";

#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// It cannot be set.
    Fixed,
    /// Only its default, in one of these spellings, is supported.
    Only(&'static [&'static str]),
    /// Any of these is accepted, and the default holds all the same, being at least as strong.
    Overruled(&'static [&'static str]),
    /// It only labels the session, or is the application's own, so any value will do.
    Label,
    /// It tunes machinery of PostgreSQL's that we lack, so any value will do. docs/sql.md must list it.
    Hint,
    /// The same, for one that is on or off.
    HintFlag,
    Flag,
    Span,
    Special,
}

/// The parameters that no role may change for itself.
pub(super) const OF_ADMINISTRATORS: &[&str] = &["lock_blocking_budget", "lock_blocking_grace"];

pub(super) const LEVELS: &[&str] =
    &["serializable", "repeatable read", "read committed", "read uncommitted"];

/// The name, the default, what may be set, and whether clients are told of changes.
pub(super) const PARAMETERS: &[(&str, &str, Kind, bool)] = &[
    ("application_name", "", Kind::Label, true),
    ("bytea_output", "hex", Kind::Only(&["hex"]), false),
    ("check_function_bodies", "on", Kind::Flag, false),
    ("client_encoding", "UTF8", Kind::Special, true),
    ("client_min_messages", "notice", Kind::Special, false),
    ("data_directory_mode", "0700", Kind::Fixed, false),
    ("DateStyle", "ISO, MDY", Kind::Special, true),
    ("deadlock_timeout", "1s", Kind::Hint, false),
    // On one hot row, plain interactive updates are several times as quick with it, and an idle client holds up
    // nobody. It is off because two open transactions can then both be told that they have changed a row. Turn
    // it on for roles that act on nothing before their commit. See journal/decisions/280-locks-that-exclude.md.
    // With `defer_updates` it settles about three times as many blind payments on hot rows. It is off since the rows that an
    // answered insert commits may then differ from those that it first worked out (journal 933).
    ("defer_inserts", "off", Kind::Flag, false),
    ("defer_updates", "off", Kind::Flag, false),
    ("default_statistics_target", "100", Kind::Hint, false),
    ("default_table_access_method", "heap", Kind::Only(&["heap"]), false),
    ("default_tablespace", "", Kind::Only(&[""]), false),
    ("default_transaction_isolation", "serializable", Kind::Overruled(LEVELS), false),
    ("default_transaction_read_only", "off", Kind::Flag, true),
    ("default_with_oids", "off", Kind::Only(&["off", "false"]), false),
    ("effective_cache_size", "4GB", Kind::Hint, false),
    ("default_transaction_deferrable", "off", Kind::HintFlag, false),
    ("extra_float_digits", "1", Kind::Only(&["1", "2", "3"]), false),
    ("escape_string_warning", "on", Kind::HintFlag, false),
    ("idle_in_transaction_session_timeout", "0", Kind::Span, false),
    ("idle_session_timeout", "0", Kind::Only(&["0"]), false),
    ("in_hot_standby", "off", Kind::Fixed, true),
    ("integer_datetimes", "on", Kind::Fixed, true),
    ("IntervalStyle", "postgres", Kind::Special, true),
    ("is_superuser", "on", Kind::Fixed, true),
    ("jit", "off", Kind::HintFlag, false),
    ("lc_collate", "C.UTF-8", Kind::Fixed, false),
    ("lc_ctype", "C.UTF-8", Kind::Fixed, false),
    ("lock_blocking_budget", "30s", Kind::Span, false),
    ("lock_blocking_grace", "250ms", Kind::Span, false),
    ("lock_timeout", "0", Kind::Span, false),
    ("log_min_duration_statement", "-1", Kind::Special, false),
    ("log_min_messages", "warning", Kind::Special, false),
    ("log_statement", "none", Kind::Special, false),
    ("maintenance_work_mem", "64MB", Kind::Hint, false),
    ("max_connections", "10000", Kind::Fixed, false),
    ("max_identifier_length", "63", Kind::Fixed, false),
    ("max_index_keys", "32", Kind::Fixed, false),
    ("max_parallel_workers_per_gather", "0", Kind::Hint, false),
    ("plan_cache_mode", "auto", Kind::Hint, false),
    ("random_page_cost", "4", Kind::Hint, false),
    ("role", "none", Kind::Special, false),
    ("row_security", "on", Kind::HintFlag, false),
    (SEARCH_PATH, DEFAULT_PATH, Kind::Special, false),
    ("server_encoding", "UTF8", Kind::Fixed, true),
    ("server_version", "15.0 (Conclave)", Kind::Fixed, true),
    ("server_version_num", "150000", Kind::Fixed, false),
    ("session_authorization", "", Kind::Fixed, true),
    ("session_replication_role", "origin", Kind::Only(&["origin", "local"]), false),
    ("standard_conforming_strings", "on", Kind::Only(&["on", "true"]), true),
    ("statement_timeout", "0", Kind::Span, false),
    (
        "synchronous_commit",
        "on",
        Kind::Overruled(&["on", "off", "true", "false", "local", "remote_write", "remote_apply"]),
        false,
    ),
    ("synchronize_seqscans", "off", Kind::HintFlag, false),
    ("tcp_keepalives_count", "9", Kind::Special, false),
    ("tcp_keepalives_idle", "15", Kind::Special, false),
    ("tcp_keepalives_interval", "15", Kind::Special, false),
    ("tcp_user_timeout", "0", Kind::Special, false),
    ("TimeZone", "UTC", Kind::Special, true),
    ("transaction_isolation", "serializable", Kind::Overruled(LEVELS), false),
    ("transaction_read_only", "off", Kind::Flag, false),
    ("transaction_timeout", "0", Kind::Only(&["0"]), false),
    ("wal_level", "logical", Kind::Fixed, false),
    ("wal_sender_timeout", "1min", Kind::Fixed, false),
    ("work_mem", "4MB", Kind::Hint, false),
    ("xmloption", "content", Kind::Hint, false),
];

/// More that tune PostgreSQL's planner and workers. They can be set, and nothing reads them.
pub(super) const TUNING: &str = "constraint_exclusion cpu_index_tuple_cost cpu_operator_cost cpu_tuple_cost \
    cursor_tuple_fraction effective_io_concurrency force_parallel_mode from_collapse_limit geqo geqo_threshold \
    hash_mem_multiplier jit_above_cost join_collapse_limit \
    max_parallel_maintenance_workers max_parallel_workers min_parallel_index_scan_size min_parallel_table_scan_size \
    parallel_leader_participation parallel_setup_cost parallel_tuple_cost seq_page_cost temp_buffers";

/// Each of these after `enable_` turns a method of PostgreSQL's planner on or off.
const PLANNER_METHODS: &str = "async_append bitmapscan gathermerge hashagg hashjoin incremental_sort indexonlyscan \
    indexscan material memoize mergejoin nestloop parallel_append parallel_hash partition_pruning \
    partitionwise_aggregate partitionwise_join seqscan sort tidscan";

/// Their parameters look like an application's, but whoever sets one expects a check or a log.
const MODULES: [&str; 3] = ["auto_explain.", "pgaudit.", "plpgsql."];

/// Whether the value asks for something that the module does not do unless it is asked.
pub(super) fn asks_a_module(name: &str, value: &str) -> bool {
    let is_off = !name.starts_with("plpgsql.") && ["none", "off", "false", "-1"].contains(&value);
    MODULES.iter().any(|it| name.starts_with(it)) && !value.is_empty() && !is_off
}

/// Whether only a superuser may set the parameter, even to the value that it has.
pub fn is_for_superusers(name: &str) -> bool {
    matches!(name, "log_min_duration_statement" | "log_min_messages" | "log_statement")
}

pub fn permission_denied_to_set(name: &str) -> conclave_value::SqlError {
    error!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{name}\"")
}

/// A parameter's name as `SHOW` spells it, its default and its kind.
pub(super) fn look_up(name: &str) -> Option<(&str, &'static str, Kind)> {
    if name.contains('.') {
        return Some((name, "", Kind::Label));
    }
    match PARAMETERS.iter().find(|(own, ..)| own.eq_ignore_ascii_case(name)) {
        Some(&(own, default, kind, _)) => Some((own, default, kind)),
        None if PLANNER_METHODS.split(' ').any(|it| Some(it) == name.strip_prefix("enable_")) => {
            Some((name, "on", Kind::HintFlag))
        }
        None if TUNING.split(' ').any(|it| it == name) => Some((name, "", Kind::Hint)),
        None => None,
    }
}

pub(super) fn is_identifier(part: &str) -> bool {
    let may_begin = |it: u8| it.is_ascii_alphabetic() || it == b'_' || !it.is_ascii();
    part.bytes().next().is_some_and(may_begin)
        && part.bytes().all(|it| may_begin(it) || it.is_ascii_digit() || it == b'$')
}

pub(super) fn unrecognized(name: &str) -> conclave_value::SqlError {
    if include_str!("../postgresql_parameters.txt").split_ascii_whitespace().any(|it| it == name) {
        return conclave_value::SqlError::unsupported(format_args!("the parameter {name}"));
    }
    error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
}
