//! A session's run-time parameters: what `SET` and `SHOW` speak of.

mod lent;
mod parameters;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Keepalive;
use conclave_syntax::ast::Privilege;
use conclave_value::{Context, DateOrder, Encoding, IntervalStyle, Result, TimeZone, Type, Value};
use serde::{Deserialize, Serialize};

pub use self::lent::{Labels, Lender, LentSession, SessionFacts, is_set_by_hubs, is_shown_by_hubs};
use self::parameters::{
    DEFAULT_PATH, Kind, LEVELS, OF_ADMINISTRATORS, PARAMETERS, SEARCH_PATH, TUNING, asks_a_module,
    is_identifier, look_up, unrecognized,
};
pub use self::parameters::{is_for_superusers, permission_denied_to_set};
use crate::catalog::{Catalog, NEW_OID, RoleId, SearchPath, parse_search_path};
use crate::log::{Logging, StatementClass};
use crate::protocol::{Severity, User};
use crate::replication::refuse_client_that_needs_read_committed;
use crate::stop::{error, fail, unsupported};

/// Of parameters with a dot in their names, which are the application's own.
const CUSTOM_BYTES_MAX: usize = 64 << 10;
/// Each `SET` copies them all.
const CUSTOM_PARAMETERS_MAX: usize = 512;

/// Each name of a statement is looked up in all of them.
const SCHEMAS_MAX: usize = 100;

/// An isolation level that a client has asked for. Asking is not enough to get a weaker one than serializable.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Isolation(Option<u8>);

impl Isolation {
    /// What it counts as, if none has been named.
    pub fn or_serializable(self) -> Self {
        Self(self.0.or(Some(0)))
    }

    /// Whether PostgreSQL would show all its statements one snapshot.
    pub fn has_one_snapshot(self) -> bool {
        matches!(self.0, Some(0 | 1))
    }

    pub fn named(name: &str) -> Option<Self> {
        LEVELS
            .iter()
            .position(|level| level.eq_ignore_ascii_case(name))
            .map(|at| Self(Some(at as u8)))
    }
}

/// A search path names the user's schema only while there is one, so that other roles share plans.
#[derive(Clone, Default, PartialEq, Serialize)]
enum UserSchema {
    #[default]
    Absent,
    Named(Arc<str>),
    /// Within a routine that has its owner's rights. It stays what it was at the call.
    Fixed(Option<Arc<str>>),
}

#[derive(Clone, Default)]
pub struct Configuration {
    /// As `SHOW` gives them, for those that are not at their default.
    shown: BTreeMap<String, String>,
    pub zone: TimeZone,
    pub interval_style: IntervalStyle,
    pub date_order: DateOrder,
    pub encoding: Encoding,
    /// Those that it listens on, each with the position of the first notification that it may get.
    pub channels: Arc<BTreeMap<String, u64>>,
    pub path: SearchPath,
    temporary_schema: Option<Arc<str>>,
    /// What `$user` stands for in `path`.
    user_schema: UserSchema,
    /// Whose grants apply. Absent for the administrator.
    pub role: Option<RoleId>,
    pub is_read_only: bool,
    /// The cluster was not the primary when the transaction began.
    pub is_in_recovery: bool,
    /// The session is in the maintenance database, which has no tables.
    pub is_for_maintenance: bool,
    /// What a transaction counts as having asked for, until it asks.
    pub default_isolation: Isolation,
    /// An administrator has made `READ COMMITTED` the default, so a transaction that asks for it gets it.
    may_read_committed: bool,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub idle_timeout: Option<Duration>,
    pub keepalive: Keepalive,
    pub blocking_limits: BlockingLimits,
    /// A change that shows nothing of its rows does not lock them before the commit.
    pub defers_updates: bool,
    pub logging: Logging,
    /// The least of `RAISE DEBUG` and `RAISE LOG` that its client is sent, if any.
    verbosity: Option<Severity>,
    /// On a hub, the session whose parameters it has been given.
    lender: Option<Arc<Lender>>,
}

/// When a session is ended because others wait for its rows.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub struct BlockingLimits {
    /// How long they may wait in sum. Without this it is never ended.
    pub budget: Option<Duration>,
    /// How long its client may be silent after that.
    pub grace: Duration,
}

impl Default for BlockingLimits {
    fn default() -> Self {
        Self { budget: Some(Duration::from_secs(30)), grace: Duration::from_millis(250) }
    }
}

impl Configuration {
    /// `defaults` are those that administrators have stored. `options` are the client's startup parameters. The one called `options` holds more, in the
    /// form of a command line.
    pub fn at_startup(
        user: &User,
        defaults: &[(String, String)],
        options: &[(String, String)],
        is_superuser: bool,
    ) -> Result<Self> {
        let mut configuration = Self::of(user);
        for (name, value) in defaults {
            // An earlier release may have stored what is refused now. As in PostgreSQL, that keeps nobody out.
            if let Err(error) = configuration.set_default(name, value, user) {
                tracing::warn!(
                    user = &*user.name,
                    setting = name,
                    reason = error.message,
                    "skipped a stored default"
                );
            }
        }
        let mut set = |name: String, value: &str| match is_for_superusers(&name) && !is_superuser {
            true => Err(permission_denied_to_set(&name)),
            false => configuration.set(&name, value, user),
        };
        for (name, value) in options {
            if name != "options" {
                set(name.to_lowercase(), value)?;
                continue;
            }
            let line = value.replace("\\ ", "\0");
            for word in line.split_whitespace().filter(|word| *word != "-c") {
                let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
                let Some((name, value)) = setting.split_once('=') else {
                    fail!(SYNTAX_ERROR, "invalid command-line argument for server process: {word}");
                };
                set(name.replace('-', "_").to_lowercase(), &value.replace('\0', " "))?;
            }
        }
        Ok(configuration)
    }

    /// Fails unless sessions could begin with this setting.
    pub fn check_default(name: &str, value: &str, user: &User) -> Result<()> {
        Self::of(user).set_default(name, value, user)
    }

    /// Takes a setting from `ALTER ROLE` or `ALTER DATABASE`, which only an administrator can have stored.
    fn set_default(&mut self, name: &str, value: &str, user: &User) -> Result<()> {
        if matches!(name, "role" | "transaction_isolation" | "transaction_read_only") {
            unsupported!("a stored default for the parameter {name}");
        }
        if name == "default_transaction_isolation" {
            self.may_read_committed =
                Isolation::named(value).is_some_and(|it| !it.has_one_snapshot());
        }
        let is_administrator = user.is_administrator || OF_ADMINISTRATORS.contains(&name);
        self.set(name, value, &User { is_administrator, ..user.clone() })
    }

    pub fn gives_read_committed(&self, asked_for: Isolation) -> bool {
        self.may_read_committed && !asked_for.or_serializable().has_one_snapshot()
    }

    /// Whether an administrator has stored `READ COMMITTED` as the session's default.
    pub fn may_read_committed(&self) -> bool {
        self.may_read_committed
    }

    pub fn spelling(name: &str) -> &str {
        look_up(name).map_or(name, |(name, ..)| name)
    }

    fn of(user: &User) -> Self {
        let mut configuration = Self::default();
        configuration.shown.insert("session_authorization".to_owned(), user.name.to_string());
        if !user.is_administrator {
            // No role has this identifier: see `Session::identify_role`.
            configuration.role = Some(RoleId { name: user.name.clone(), oid: Some(NEW_OID) });
        }
        configuration
    }

    /// Ties a role that has been chosen by its name to the one that has that name now.
    pub fn find_role(&mut self, catalog: &Catalog) -> Result<()> {
        if let Some(RoleId { name, oid: oid @ None }) = &mut self.role {
            let missing = || error!(INVALID_PARAMETER_VALUE, "role \"{name}\" does not exist");
            *oid = Some(catalog.role(name).ok_or_else(missing)?.oid);
        }
        Ok(())
    }

    /// For forwarded work, which looks at nothing else unless it is [given its session](Self::with_session).
    pub fn borrowed(
        (zone, interval_style): (TimeZone, IntervalStyle),
        role: Option<RoleId>,
        is_read_only: bool,
        default_isolation: Isolation,
        path: SearchPath,
    ) -> Self {
        Self {
            zone,
            interval_style,
            path,
            role,
            is_read_only,
            default_isolation,
            ..Self::default()
        }
    }

    /// The parameter's name as it is spelt, and its value.
    pub fn show<'a>(&'a self, name: &'a str) -> Result<(&'a str, &'a str)> {
        let (name, default, _) = look_up(name).ok_or_else(|| unrecognized(name))?;
        match self.shown.get(name) {
            _ if name == "is_superuser" => {
                Ok((name, if self.role.is_none() { "on" } else { "off" }))
            }
            _ if name == "in_hot_standby" && self.is_in_recovery => Ok((name, "on")),
            _ if name == "transaction_read_only" => {
                Ok((name, if self.is_read_only { "on" } else { "off" }))
            }
            Some(value) => Ok((name, value)),
            None if name.contains('.') || TUNING.split(' ').any(|it| it == name) => {
                Err(unrecognized(name))
            }
            None => Ok((name, default)),
        }
    }

    /// The same, with the session's temporary schema in the search path.
    pub fn with_temporary_schema(&self, schema: Option<&str>) -> Self {
        Self { temporary_schema: schema.map(Arc::from), ..self.clone() }.with_path_parsed()
    }

    /// The same for the transactions after the cluster has ceased to be the primary, or has become it.
    pub fn in_recovery(&self, is_in_recovery: bool) -> Self {
        let by_default = self.show("default_transaction_read_only").is_ok_and(|it| it.1 == "on");
        Self { is_in_recovery, is_read_only: is_in_recovery || by_default, ..self.clone() }
    }

    pub fn search_path(&self) -> &str {
        self.shown.get(SEARCH_PATH).map_or(DEFAULT_PATH, String::as_str)
    }

    fn parse_path(&self, text: &str) -> SearchPath {
        parse_search_path(text, self.temporary_schema.as_deref(), self.user_schema())
    }

    fn with_path_parsed(self) -> Self {
        Self { path: self.parse_path(self.search_path()), ..self }
    }

    /// `path`, as its role searches it.
    #[inline]
    pub fn path_in(&self, catalog: &Catalog) -> SearchPath {
        catalog.may_close(&self.path).then_some(())?;
        catalog.path_for(catalog.rights_of(self.role.as_ref()), &self.path)
    }

    /// The schema that `$user` stands for.
    pub fn user_schema(&self) -> Option<&str> {
        match &self.user_schema {
            UserSchema::Absent => None,
            UserSchema::Named(name) => Some(name),
            UserSchema::Fixed(name) => name.as_deref(),
        }
    }

    /// The same with what `$user` means in this catalog, if that is something else. Forwarded work
    /// keeps the path that its origin found.
    pub fn following(&self, catalog: &Catalog) -> Option<Self> {
        self.lender.is_none().then_some(())?;
        let login = self.shown.get("session_authorization")?;
        let name = self.role.as_ref().map_or(&**login, |role| &role.name);
        let is_usable = catalog.schema_of_user(name).is_some_and(|schema| {
            catalog.rights_of(self.role.as_ref()).allow(&schema.grants, Privilege::Usage)
        });
        let user_schema = match &self.user_schema {
            UserSchema::Fixed(_) => return None,
            UserSchema::Absent if !is_usable => return None,
            UserSchema::Named(own) if is_usable && **own == *name => return None,
            _ if is_usable => UserSchema::Named(name.into()),
            _ => UserSchema::Absent,
        };
        Some(Self { user_schema, ..self.clone() }.with_path_parsed())
    }

    /// The same, with a routine's own search path. Forwarded work knows its `temporary` schema only
    /// from its catalog. Unless the routine has its owner's rights, `$user` follows the role as before.
    pub fn with_search_path(
        &self,
        text: &str,
        temporary: Option<&str>,
        (user, is_owner): (Option<&str>, bool),
    ) -> Self {
        let path = parse_search_path(text, temporary, user);
        let user_schema = match is_owner {
            true => UserSchema::Fixed(user.map(Arc::from)),
            false => self.user_schema.clone(),
        };
        let mut changed = Self { path, user_schema, ..self.clone() };
        changed.shown.insert(SEARCH_PATH.to_owned(), text.to_owned());
        changed
    }

    /// The same, but `$user` is who it is in `other`.
    pub fn with_user_of(&self, other: &Self) -> Self {
        Self { user_schema: other.user_schema.clone(), ..self.clone() }.with_path_parsed()
    }

    /// The same, with the search path that `other` has.
    pub fn with_search_path_of(&self, other: &Self) -> Self {
        let (path, user_schema) = (other.path.clone(), other.user_schema.clone());
        let mut changed = Self { path, user_schema, ..self.clone() };
        changed.shown.remove(SEARCH_PATH);
        changed
            .shown
            .extend(other.shown.get(SEARCH_PATH).map(|it| (SEARCH_PATH.into(), it.clone())));
        match self.temporary_schema == other.temporary_schema {
            true => changed,
            false => changed.with_path_parsed(),
        }
    }

    pub fn has_search_path_of(&self, other: &Self) -> bool {
        self.shown.get(SEARCH_PATH) == other.shown.get(SEARCH_PATH)
    }

    /// Whether the two have the same search path, and the same role for its `$user`.
    pub fn finds_names_like(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.role.as_ref().map(|role| &role.name));
        self.has_search_path_of(other) && self.user_schema() == other.user_schema() && own == others
    }

    /// The same channels, temporary schema and access mode, with all the parameters of `other`.
    pub fn with_parameters_of(&self, other: &Self) -> Self {
        let (channels, is_read_only) = (self.channels.clone(), self.is_read_only);
        Self {
            channels,
            is_read_only,
            ..other.with_temporary_schema(self.temporary_schema.as_deref())
        }
    }

    /// The same, but each parameter that is as `from` has it has the value of `to`.
    pub fn changed_like(&self, from: &Self, to: &Self) -> Self {
        let (mut changed, user) = (self.clone(), User { name: "".into(), is_administrator: true });
        for name in from.shown.keys().chain(to.shown.keys()) {
            let [own, old, new] = [self, from, to].map(|it| it.shown.get(name));
            if own == old && old != new {
                // It is refused only if the session's parameters have no more room.
                _ = changed.reset(name, to, &user);
            }
        }
        Self { is_read_only: self.is_read_only, ..changed }
    }

    /// Roughly.
    pub fn memory_bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 128;
        let entries = self.shown.iter().map(|(name, value)| ENTRY_BYTES + name.len() + value.len());
        let path = self.shown.get("search_path").map_or(0, |text| text.split(',').count());
        size_of::<Self>() + entries.sum::<usize>() + path * ENTRY_BYTES
    }

    /// The same, with an empty value for each of the application's parameters that only `other` has. Once
    /// set, such a name stays known to its session, as in PostgreSQL, unless that would crowd out others.
    pub fn knowing_names_of(self: &Arc<Self>, other: &Arc<Self>) -> Arc<Self> {
        let mut known = self.clone();
        if Arc::ptr_eq(self, other) {
            return known;
        }
        let mut room = (CUSTOM_BYTES_MAX / 2).saturating_sub(self.shown_bytes());
        for name in other.shown.keys().filter(|it| it.contains('.')) {
            let has_room = name.len() <= room && known.shown.len() < CUSTOM_PARAMETERS_MAX / 2;
            if has_room && !self.shown.contains_key(name) {
                room -= name.len();
                Arc::make_mut(&mut known).shown.insert(name.clone(), String::new());
            }
        }
        known
    }

    fn shown_bytes(&self) -> usize {
        self.shown.iter().map(|(name, value)| name.len() + value.len()).sum()
    }

    pub fn take_role_of(&mut self, other: &Self) {
        self.role.clone_from(&other.role);
        self.shown.remove("role");
        self.shown.extend(other.shown.get("role").map(|it| ("role".to_owned(), it.clone())));
    }

    pub fn application(&self) -> &str {
        self.shown.get("application_name").map_or("", String::as_str)
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, &str)> {
        PARAMETERS.iter().filter_map(|(name, ..)| self.show(name).ok())
    }

    pub fn reported(&self) -> impl Iterator<Item = (&str, &str)> {
        PARAMETERS
            .iter()
            .filter(|(.., is_reported)| *is_reported)
            .filter_map(|(name, ..)| self.show(name).ok())
    }

    /// Whether a hub would have all that its statements depend on, given whether the session `is_lent`.
    #[inline]
    pub fn can_be_borrowed(&self, is_lent: impl FnOnce() -> bool) -> bool {
        let is_usual =
            (self.date_order, self.encoding) == Default::default() && self.verbosity.is_none();
        !self.is_for_maintenance && (is_usual || is_lent())
    }

    /// Whether its messages can be passed to a hub and back as they are.
    #[inline]
    pub fn is_plain_on_wire(&self) -> bool {
        self.encoding == Encoding::default() && self.verbosity.is_none()
    }

    /// All that a statement's rows can depend on, in some encoding.
    pub fn as_statements_see_it(&self) -> impl Serialize {
        // The pattern has no `..`, so that a new field cannot be forgotten.
        let Self {
            shown,
            zone,
            interval_style,
            date_order,
            encoding,
            path,
            temporary_schema,
            user_schema,
            role,
            is_read_only,
            is_in_recovery,
            is_for_maintenance,
            default_isolation,
            may_read_committed,
            defers_updates,
            // A statement can see these only as they are shown.
            statement_timeout: _,
            lock_timeout: _,
            idle_timeout: _,
            keepalive: _,
            blocking_limits: _,
            logging: _,
            verbosity: _,
            lender: _,
            channels,
        } = self;
        (
            (shown, zone, interval_style, date_order, encoding),
            (path, temporary_schema, user_schema, role, Vec::from_iter(channels.keys())),
            (is_read_only, is_in_recovery, is_for_maintenance),
            (default_isolation, may_read_committed, defers_updates),
        )
    }

    /// A hub knows it only of a session that has been lent.
    pub fn defers_inserts(&self) -> bool {
        self.defers_updates && self.shown.get("defer_inserts").is_some_and(|it| it == "on")
    }

    /// For a transaction that begins `now`.
    pub fn context_at(&self, now: i64) -> Context {
        let (zone, interval_style) = (self.zone.clone(), self.interval_style);
        let (date_order, encoding) = (self.date_order, self.encoding);
        Context { zone, now, interval_style, date_order, encoding, ..Context::default() }
    }

    /// Otherwise it [wants](Self::wants) everything.
    #[inline]
    pub fn has_message_level(&self) -> bool {
        self.shown.contains_key("client_min_messages")
    }

    #[inline]
    pub fn wants(&self, response: &crate::protocol::Response) -> bool {
        let crate::protocol::Response::Notice(severity, _) = response else { return true };
        match (self.shown.get("client_min_messages").map(String::as_str), severity) {
            // The last two are made only if they are wanted.
            (_, Severity::Info | Severity::Log | Severity::Debug) => true,
            (level, Severity::Notice) => !matches!(level, Some("warning" | "error")),
            (level, Severity::Warning) => level != Some("error"),
        }
    }

    /// Whether its client is sent a message of the level `LOG` or `DEBUG`.
    pub fn is_verbose_for(&self, severity: Severity) -> bool {
        self.verbosity.is_some_and(|least| least == Severity::Debug || least == severity)
    }

    /// Gives a parameter the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Self, user: &User) -> Result<()> {
        let (name, default, _) = look_up(name).ok_or_else(|| unrecognized(name))?;
        self.set(name, initial.shown.get(name).map_or(default, String::as_str), user)?;
        // What is shown does not tell which level was named, if any.
        if name == "default_transaction_isolation" {
            self.default_isolation = initial.default_isolation;
        }
        Ok(())
    }

    pub fn set(&mut self, name: &str, value: &str, user: &User) -> Result<()> {
        let (name, default, kind) = look_up(name).ok_or_else(|| unrecognized(name))?;
        if !name.split('.').all(is_identifier) {
            return Err(error!(INVALID_NAME, "invalid configuration parameter name \"{name}\"")
                .with_detail(
                    "Custom parameter names must be two or more simple identifiers separated by dots.",
                ));
        }
        let invalid = || {
            error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"{name}\": \"{value}\"")
        };
        let lower = value.to_lowercase();
        let shown = match kind {
            Kind::Fixed => {
                fail!(CANT_CHANGE_RUNTIME_PARAM, "parameter \"{name}\" cannot be changed")
            }
            Kind::Only(spellings) if spellings.contains(&&*lower.replace(' ', "")) => {
                default.to_owned()
            }
            Kind::Only(_) => unsupported!("setting {name} to \"{value}\""),
            Kind::Overruled(values) if values.contains(&&*lower) => {
                if name == "default_transaction_isolation" {
                    self.default_isolation = Isolation::named(value).ok_or_else(invalid)?;
                }
                let is_weaker = name == "default_transaction_isolation"
                    && self.gives_read_committed(self.default_isolation);
                if is_weaker { "read committed" } else { default }.to_owned()
            }
            Kind::Overruled(_) => return Err(invalid()),
            Kind::Label if asks_a_module(name, &lower) => unsupported!("the parameter {name}"),
            Kind::Label if name == "application_name" && !self.may_read_committed => {
                refuse_client_that_needs_read_committed(value, user)?;
                value.to_owned()
            }
            Kind::Label | Kind::Hint => value.to_owned(),
            Kind::Flag | Kind::HintFlag => {
                let flag = Value::from_text(Type::Bool, value, &Context::default());
                let is_on = flag.map_err(|_| invalid())?.is_true();
                if name.ends_with("transaction_read_only") {
                    self.is_read_only =
                        is_on || (self.is_in_recovery && name.starts_with("default"));
                } else if name == "defer_updates" {
                    self.defers_updates = is_on;
                }
                if is_on { "on" } else { "off" }.to_owned()
            }
            Kind::Span => self.set_timeout(name, parse_milliseconds(&lower).ok_or_else(invalid)?),
            Kind::Special => self.set_special(name, value, user)?.ok_or_else(invalid)?,
        };
        let is_changed = shown != self.shown.get(name).map_or(default, String::as_str);
        if is_changed && OF_ADMINISTRATORS.contains(&name) && !user.is_administrator {
            return Err(permission_denied_to_set(name));
        }
        let custom_count = || self.shown.keys().filter(|it| it.contains('.')).count();
        let is_new = name.contains('.') && !self.shown.contains_key(name);
        let is_full = is_new && custom_count() >= CUSTOM_PARAMETERS_MAX;
        if is_full || self.shown_bytes() + name.len() + shown.len() > CUSTOM_BYTES_MAX {
            fail!(CONFIGURATION_LIMIT_EXCEEDED, "the session's parameters take too much room");
        }
        self.shown.insert(name.to_owned(), shown);
        Ok(())
    }

    fn set_timeout(&mut self, name: &str, milliseconds: u64) -> String {
        let span = (milliseconds > 0).then(|| Duration::from_millis(milliseconds));
        match name {
            "statement_timeout" => self.statement_timeout = span,
            "lock_timeout" => self.lock_timeout = span,
            "lock_blocking_budget" => self.blocking_limits.budget = span,
            "lock_blocking_grace" => self.blocking_limits.grace = span.unwrap_or_default(),
            _ => self.idle_timeout = span,
        }
        shown_span(milliseconds)
    }

    /// Like [`Self::set_special`], for a value in lower case.
    fn set_logging(&mut self, name: &str, value: String) -> Result<Option<String>> {
        let logging = &mut self.logging;
        Ok(match name {
            "log_statement" => StatementClass::named(&value).map(|class| {
                logging.statements = class;
                value
            }),
            "log_min_duration_statement" if value.trim() == "-1" => {
                logging.duration_min = None;
                Some("-1".to_owned())
            }
            "log_min_duration_statement" => parse_milliseconds(&value).map(|milliseconds| {
                logging.duration_min = Some(Duration::from_millis(milliseconds));
                shown_span(milliseconds)
            }),
            // Of a session's messages, the log has always just those of `RAISE LOG`.
            _ if ["warning", "error", "log"].contains(&&*value) => Some(value),
            _ if ["notice", "info", "fatal", "panic"].contains(&&*value)
                || value.starts_with("debug") =>
            {
                unsupported!("setting {name} to \"{value}\"")
            }
            _ => None,
        })
    }

    /// Like [`Self::set_special`]. Zero stands for the default, and what is in force is shown.
    fn set_keepalive(&mut self, name: &str, value: &str) -> Option<String> {
        let (own, default) = (&mut self.keepalive, Keepalive::default());
        let set_period = |period: &mut Duration, default: Duration| {
            let unit = if value.trim().ends_with(char::is_alphabetic) { "" } else { "s" };
            *period = match parse_milliseconds(&format!("{value}{unit}"))?.div_ceil(1000) {
                0 => default,
                seconds => Duration::from_secs(seconds).min(Keepalive::PERIOD_MAX),
            };
            Some(period.as_secs())
        };
        let shown = match name {
            "tcp_keepalives_idle" => set_period(&mut own.idle, default.idle)?,
            "tcp_keepalives_interval" => set_period(&mut own.interval, default.interval)?,
            "tcp_keepalives_count" => {
                own.count = match value.trim().parse::<u32>().ok()? {
                    0 => default.count,
                    count => count.min(Keepalive::COUNT_MAX),
                };
                own.count.into()
            }
            _ => {
                let milliseconds = parse_milliseconds(value)?;
                own.user_timeout = (milliseconds > 0).then(|| Duration::from_millis(milliseconds));
                milliseconds
            }
        };
        Some(shown.to_string())
    }

    /// Returns what to show, or nothing if the value is invalid.
    fn set_special(&mut self, name: &str, value: &str, user: &User) -> Result<Option<String>> {
        let lower = value.to_lowercase();
        Ok(match name {
            "TimeZone" => {
                self.zone = TimeZone::parse(value)?;
                Some(self.zone.name().to_owned())
            }
            "IntervalStyle" => {
                self.interval_style = match &*lower {
                    "postgres" => IntervalStyle::Postgres,
                    "iso_8601" => IntervalStyle::Iso8601,
                    "postgres_verbose" | "sql_standard" => {
                        unsupported!("the interval style {lower}")
                    }
                    _ => return Ok(None),
                };
                Some(lower)
            }
            "client_encoding" if lower.replace(['-', '_', '\''], "") == "sqlascii" => {
                self.encoding = Encoding::Utf8;
                Some("SQL_ASCII".to_owned())
            }
            "client_encoding" => {
                self.encoding = Encoding::named(value)?;
                Some(self.encoding.name())
            }
            "DateStyle" => {
                let mut named = None;
                for word in lower.split(',').map(str::trim).filter(|it| *it != "iso") {
                    let order = match word {
                        "mdy" | "us" | "noneuro" | "noneuropean" => DateOrder::Mdy,
                        "dmy" | "euro" | "european" => DateOrder::Dmy,
                        "ymd" => DateOrder::Ymd,
                        _ => unsupported!("setting {name} to \"{value}\""),
                    };
                    if named.replace(order).is_some_and(|it| it != order) {
                        return Ok(None);
                    }
                }
                self.date_order = named.unwrap_or(self.date_order);
                Some(format!("ISO, {:?}", self.date_order).to_uppercase())
            }
            "client_min_messages" => {
                let is_level = matches!(&*lower, "log" | "info" | "notice" | "warning" | "error");
                let is_debug = lower.starts_with("debug");
                let log = (lower == "log").then_some(Severity::Log);
                self.verbosity = if is_debug { Some(Severity::Debug) } else { log };
                (is_level || is_debug).then_some(lower)
            }
            _ if name.starts_with("log_") => self.set_logging(name, lower)?,
            _ if name.starts_with("tcp_") => self.set_keepalive(name, &lower),
            "search_path" => {
                if value.matches(',').count() >= SCHEMAS_MAX {
                    fail!(
                        PROGRAM_LIMIT_EXCEEDED,
                        "a search path can have at most {SCHEMAS_MAX} schemas"
                    );
                }
                self.path = self.parse_path(value);
                Some(value.to_owned())
            }
            _ if value == "none" || value == &*user.name => {
                // A role's session is never anyone else.
                self.role.take_if(|_| user.is_administrator);
                Some(value.to_owned())
            }
            _ if user.is_administrator => {
                self.role = Some(RoleId { name: value.into(), oid: None });
                Some(value.to_owned())
            }
            _ => fail!(INSUFFICIENT_PRIVILEGE, "permission denied to set role \"{value}\""),
        })
    }
}

const UNITS: &[(&str, u64)] =
    &[("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

fn shown_span(milliseconds: u64) -> String {
    match UNITS.iter().find(|(_, size)| milliseconds > 0 && milliseconds.is_multiple_of(*size)) {
        Some((unit, size)) => format!("{}{unit}", milliseconds / size),
        None => "0".to_owned(),
    }
}

fn parse_milliseconds(text: &str) -> Option<u64> {
    let number = text.trim().trim_end_matches(char::is_alphabetic);
    let size = match &text.trim()[number.len()..] {
        "" => 1,
        unit => UNITS.iter().find(|(own, _)| *own == unit)?.1,
    };
    let milliseconds = (number.trim().parse::<f64>().ok()? * size as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&milliseconds).then_some(milliseconds as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    type Effect = (&'static str, &'static str, fn(&Configuration) -> bool);

    /// Each parameter that works, with a value, and what others then read.
    const EFFECTS: &[Effect] = &[
        ("application_name", "till", |it| it.application() == "till"),
        ("check_function_bodies", "off", |it| it.show("check_function_bodies").unwrap().1 == "off"),
        ("client_encoding", "latin1", |it| it.encoding != Encoding::Utf8),
        ("client_min_messages", "debug1", |it| it.is_verbose_for(Severity::Debug)),
        ("datestyle", "dmy", |it| it.date_order == DateOrder::Dmy),
        ("default_transaction_read_only", "on", |it| it.is_read_only),
        ("defer_inserts", "on", |it| {
            Configuration { defers_updates: true, ..it.clone() }.defers_inserts()
        }),
        ("defer_updates", "on", |it| it.defers_updates),
        ("idle_in_transaction_session_timeout", "1s", |it| it.idle_timeout.is_some()),
        ("intervalstyle", "iso_8601", |it| it.interval_style == IntervalStyle::Iso8601),
        ("lock_blocking_budget", "0", |it| it.blocking_limits.budget.is_none()),
        ("lock_blocking_grace", "0", |it| it.blocking_limits.grace.is_zero()),
        ("lock_timeout", "1s", |it| it.lock_timeout.is_some()),
        ("log_min_duration_statement", "0", |it| it.logging.duration_min.is_some()),
        ("log_statement", "mod", |it| it.logging.statements == StatementClass::Change),
        ("role", "clerk", |it| it.role.is_some()),
        ("search_path", "ledger", |it| it.path.is_some()),
        ("statement_timeout", "1s", |it| it.statement_timeout.is_some()),
        ("tcp_keepalives_count", "3", |it| it.keepalive.count == 3),
        ("tcp_keepalives_idle", "3", |it| it.keepalive.idle.as_secs() == 3),
        ("tcp_keepalives_interval", "3", |it| it.keepalive.interval.as_secs() == 3),
        ("tcp_user_timeout", "3", |it| it.keepalive.user_timeout.is_some()),
        ("timezone", "+01:30", |it| it.zone != TimeZone::default()),
        ("transaction_read_only", "on", |it| it.is_read_only),
    ];

    fn administrator() -> User {
        User { name: "conclave".into(), is_administrator: true }
    }

    #[test]
    fn every_setting_works_or_is_refused_or_is_listed_in_the_manual() {
        let manual = include_str!("../../../docs/sql.md").split("\n## ");
        let hints = manual.into_iter().find(|it| it.starts_with("What has no effect")).unwrap();
        let own = PARAMETERS.iter().map(|it| it.0.to_lowercase());
        let others = [include_str!("postgresql_parameters.txt"), TUNING];
        let others = others.into_iter().flat_map(str::split_ascii_whitespace).map(str::to_owned);
        for name in own.chain(others).chain(["enable_seqscan".to_owned()]) {
            let mut configuration = Configuration::of(&administrator());
            let effect = EFFECTS.iter().find(|it| it.0 == name);
            let listed_as = if name.starts_with("enable_") { "enable_…" } else { &name };
            match (look_up(&name).map(|it| it.2), effect) {
                (None | Some(Kind::Fixed | Kind::Only(_)), _) => {
                    let error = configuration.set(&name, "7", &administrator()).unwrap_err();
                    assert!(["0A000", "55P02"].contains(&error.state.as_str()), "{name}: {error}");
                }
                (_, Some((_, value, is_in_force))) => {
                    assert!(!is_in_force(&configuration), "{name}");
                    configuration.set(&name, value, &administrator()).unwrap();
                    assert!(is_in_force(&configuration), "{name}");
                }
                (_, None) => assert!(
                    hints.contains(&format!("`{listed_as}`")),
                    "{name} is accepted: give it an effect, refuse it, or list it in docs/sql.md"
                ),
            }
        }
    }

    #[test]
    fn a_stored_default_that_is_refused_now_keeps_nobody_out() {
        let stored = [("pgaudit.log", "all"), ("log_statement", "lots"), ("lock_timeout", "1s")];
        let stored = stored.map(|(name, value)| (name.to_owned(), value.to_owned()));
        let begun = Configuration::at_startup(&administrator(), &stored, &[], true).unwrap();
        assert!(begun.lock_timeout.is_some() && begun.show("pgaudit.log").is_err());
    }
}
