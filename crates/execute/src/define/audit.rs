//! How the audit log names a statement: by its command, and the options and names that say what it did.
//!
//! No string or expression of the statement goes into that, since any may hold a password or a row's value.

use std::sync::Arc;

use conclave_syntax::ast::{
    AccessStatement, AlterAction, Grant, Membership, Privilege, RoleOptions, RoutineAttribute,
    Statement, WhichRole,
};

use super::Definer;

const COMMAND_BYTES_MAX: usize = 300;

fn of_role(options: &RoleOptions) -> String {
    let flag =
        |name, value: Option<bool>| Some(format!("{}{name}", if value? { "" } else { "NO" }));
    let password = |it: &Option<_>| if it.is_some() { "PASSWORD" } else { "PASSWORD NULL" }.into();
    let limit = |it: Option<u32>| format!("CONNECTION LIMIT {}", it.map_or(-1, i64::from));
    let words = [
        flag("LOGIN", options.login),
        flag("SUPERUSER", options.superuser),
        flag("REPLICATION", options.replication),
        flag("INHERIT", options.inherit),
        options.password.as_ref().map(password),
        options.valid_until.as_ref().map(|_| "VALID UNTIL".to_owned()),
        options.connection_limit.map(limit),
    ];
    let grants = options.memberships.iter().map(|it| format!("GRANT {}", of_membership(it, true)));
    Vec::from_iter(words.into_iter().flatten().chain(grants)).join(" ")
}

fn of_membership(membership: &Membership, is_granted: bool) -> String {
    let (groups, members) = (membership.groups.join(", "), membership.members.join(", "));
    match (is_granted, membership.is_admin_option) {
        (true, false) => format!("{groups} TO {members}"),
        (true, true) => format!("{groups} TO {members} WITH ADMIN OPTION"),
        (false, false) => format!("{groups} FROM {members}"),
        (false, true) => format!("ADMIN OPTION FOR {groups} FROM {members}"),
    }
}

/// `target` goes before the roles.
fn of_grant(grant: &Grant, target: &str, is_granted: bool) -> String {
    let name = |it: &Privilege| format!("{it:?}").to_uppercase();
    let mut privileges = match &grant.privileges {
        Some(listed) => Vec::from_iter(listed.iter().map(name)),
        None => vec!["ALL".to_owned()],
    };
    privileges
        .extend(grant.on_columns.iter().map(|it| format!("{} ({})", name(&it.0), it.1.join(", "))));
    let preposition = if is_granted { "TO" } else { "FROM" };
    format!("{}{target} {preposition} {}", privileges.join(", "), grant.roles.join(", "))
}

fn of_access(statement: &AccessStatement) -> String {
    use AccessStatement::*;
    match statement {
        Membership { membership, is_granted } => of_membership(membership, *is_granted),
        OnDatabases { grant, is_granted, .. } => of_grant(grant, "", *is_granted),
        Defaults { owners, schemas, grant, is_granted } => {
            let list = |words, names: &[String]| match names {
                [] => String::new(),
                _ => format!("{words} {} ", names.join(", ")),
            };
            let target = format!(" ON {:?}S", grant.kind).to_uppercase();
            format!(
                "{}{}{} {}",
                list("FOR ROLE", owners),
                list("IN SCHEMA", schemas),
                if *is_granted { "GRANT" } else { "REVOKE" },
                of_grant(grant, &target, *is_granted)
            )
        }
        SetDatabaseOwner { owner, .. } => format!("OWNER TO {owner}"),
        ReassignOwned { roles, to } => format!("BY {} TO {to}", roles.join(", ")),
        DropOwned { roles, cascade } => {
            format!("BY {}{}", roles.join(", "), if *cascade { " CASCADE" } else { "" })
        }
    }
}

/// Those that bear on a routine's rights.
fn of_attribute(attribute: &RoutineAttribute) -> Option<&'static str> {
    Some(match attribute {
        RoutineAttribute::SecurityDefiner(true) => "SECURITY DEFINER",
        RoutineAttribute::SecurityDefiner(false) => "SECURITY INVOKER",
        RoutineAttribute::SearchPath(None) => "RESET search_path",
        RoutineAttribute::SearchPath(_) | RoutineAttribute::CurrentPath => "SET search_path",
        _ => return None,
    })
}

fn of_action(action: &AlterAction) -> String {
    use AlterAction::*;
    let either =
        |is_first: bool, first: &'static str, second| if is_first { first } else { second };
    match action {
        AddColumn { column, .. } => format!("ADD COLUMN {}", column.name),
        DropColumn { name, .. } => format!("DROP COLUMN {name}"),
        AddConstraint(it) => {
            format!(
                "ADD CONSTRAINT{}",
                it.name.as_ref().map_or(String::new(), |it| format!(" {it}"))
            )
        }
        AdoptIndex { name, .. } => format!("ADD CONSTRAINT {name}"),
        DropConstraint { name, .. } => format!("DROP CONSTRAINT {name}"),
        SetDeferral(name, _) => format!("ALTER CONSTRAINT {name}"),
        ValidateConstraint(name) => format!("VALIDATE CONSTRAINT {name}"),
        SetDefault { column, default } => {
            format!("ALTER {column} {} DEFAULT", either(default.is_some(), "SET", "DROP"))
        }
        SetNotNull { column, not_null } => {
            format!("ALTER {column} {} NOT NULL", either(*not_null, "SET", "DROP"))
        }
        SetType { column, .. } => format!("ALTER {column} TYPE"),
        AddIdentity { column, .. } => format!("ALTER {column} ADD IDENTITY"),
        SetIdentity { column, .. } => format!("ALTER {column} SET IDENTITY"),
        DropIdentity { column, .. } => format!("ALTER {column} DROP IDENTITY"),
        DropExpression { column, .. } => format!("ALTER {column} DROP EXPRESSION"),
        RenameColumn { from, to } => format!("RENAME {from} TO {to}"),
        RenameConstraint { from, to } => format!("RENAME CONSTRAINT {from} TO {to}"),
        Rename(to) => format!("RENAME TO {to}"),
        Tune(_) => "SET".to_owned(),
        ReplicaIdentity { .. } => "REPLICA IDENTITY".to_owned(),
        SetRetention(_) => "SET RETENTION".to_owned(),
        ResetRetention => "RESET RETENTION".to_owned(),
        SetRowSecurity(is_on) => {
            format!("{} ROW LEVEL SECURITY", either(*is_on, "ENABLE", "DISABLE"))
        }
        EnableTrigger { name, is_enabled } => format!(
            "{} TRIGGER {}",
            either(*is_enabled, "ENABLE", "DISABLE"),
            name.as_deref().unwrap_or("ALL")
        ),
    }
}

/// What the command and the changed objects do not say by themselves.
fn details_of(statement: &Statement) -> String {
    match statement {
        Statement::CreateRole { options, .. } | Statement::AlterRole { options, .. } => {
            of_role(options)
        }
        Statement::Grant(grant) => of_grant(grant, "", true),
        Statement::Revoke(grant) => of_grant(grant, "", false),
        Statement::Access(statement) => of_access(statement),
        Statement::CreateSchema { owner: Some(owner), .. } => format!("AUTHORIZATION {owner}"),
        Statement::AlterTable(alter) => {
            Vec::from_iter(alter.actions.iter().map(of_action)).join(", ")
        }
        Statement::CreateIndex(create) => create.name.clone().unwrap_or_default(),
        Statement::CreateTrigger(create) => create.name.clone(),
        Statement::Drop(drop) => Vec::from_iter(drop.objects.iter().map(|it| &*it.name)).join(", "),
        Statement::SetDefault(it) => {
            let verb = if it.value.is_some() { "SET" } else { "RESET" };
            let role = match &it.role {
                WhichRole::All => "",
                WhichRole::Current => "CURRENT_USER ",
                WhichRole::Session => "SESSION_USER ",
                WhichRole::Named(name) => &format!("{name} "),
            };
            format!("{role}{verb} {}", it.name.as_deref().unwrap_or("ALL"))
        }
        Statement::CreateRoutine(create) if create.security_definer => {
            "SECURITY DEFINER".to_owned()
        }
        Statement::AlterRoutine { attributes, .. } => {
            Vec::from_iter(attributes.iter().filter_map(of_attribute)).join(" ")
        }
        Statement::SetOwner { owner, .. } => format!("OWNER TO {owner}"),
        Statement::SetSchema { schema, .. } => format!("SET SCHEMA {schema}"),
        Statement::Rename { to, .. }
        | Statement::RenameRoutine { to, .. }
        | Statement::RenameDatabase { to, .. } => format!("RENAME TO {to}"),
        _ => String::new(),
    }
}

impl Definer<'_, '_> {
    /// Adds the statement to the audit lines of the changes that have followed the first `earlier_count`.
    pub(super) fn name_command(&mut self, statement: &Statement, verb: &str, earlier_count: usize) {
        let catalog = &mut self.executor.work.attempt.catalog;
        let count = catalog.changes.len().saturating_sub(earlier_count);
        if count == 0 {
            return;
        }
        // Only the tag of `CREATE TABLE AS` is not its command.
        let verb = if verb == "SELECT" { "CREATE TABLE AS" } else { verb };
        let command = format!("{verb} {}", details_of(statement)).replace('\0', ".");
        let kept = command[..command.floor_char_boundary(COMMAND_BYTES_MAX)].trim_end();
        let cut = if command.len() > COMMAND_BYTES_MAX { "…" } else { "" };
        let mut named = catalog.with_path(catalog.path.clone());
        let own = catalog.changes.iter().take(count).map(|it| format!("{it} by {kept}{cut}"));
        (0..count).for_each(|_| _ = named.changes.drop_first_mut());
        Vec::from_iter(own).into_iter().rev().for_each(|it| named.changes.push_front_mut(it));
        *catalog = Arc::new(named);
    }
}
