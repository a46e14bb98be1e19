//! Roles, and who may use what.

use conclave_value::{Result, SqlError, SqlState};

use super::Parser;
use crate::ast::*;
use crate::lexer::Kind;

const PRIVILEGES: &[(&str, Privilege)] = &[
    ("select", Privilege::Select),
    ("insert", Privilege::Insert),
    ("update", Privilege::Update),
    ("delete", Privilege::Delete),
    ("truncate", Privilege::Truncate),
    ("references", Privilege::References),
    ("usage", Privilege::Usage),
    ("execute", Privilege::Execute),
    ("trigger", Privilege::Trigger),
    ("create", Privilege::Create),
    ("temporary", Privilege::Temporary),
    ("temp", Privilege::Temporary),
    ("connect", Privilege::Connect),
];

fn access(statement: AccessStatement) -> Statement {
    Statement::Access(Box::new(statement))
}

fn preposition(is_granted: bool) -> &'static str {
    if is_granted { "to" } else { "from" }
}

impl Parser<'_> {
    pub(super) fn role_name(&mut self) -> Result<String> {
        match self.at_any("current_user current_role session_user") {
            true => self.label(),
            false => self.name(),
        }
    }

    pub(super) fn create_role(&mut self) -> Result<Statement> {
        self.refuse(&["user mapping for", "user mapping if"])?;
        let is_user = self.advance().text == "user";
        let name = self.name()?;
        let mut options = self.role_options(Some(&name))?;
        options.login = options.login.or(Some(is_user));
        Ok(Statement::CreateRole { name, options })
    }

    /// Only a role that is `created` can be given members and groups here.
    pub(super) fn role_options(&mut self, created: Option<&str>) -> Result<RoleOptions> {
        let mut options = RoleOptions::default();
        self.eat("with");
        while !self.at_statement_end() {
            if let Some(is) = self.eat_one_of(&[("login", true), ("nologin", false)]) {
                options.login = Some(is);
            } else if let Some(is) = self.eat_one_of(&[("superuser", true), ("nosuperuser", false)])
            {
                options.superuser = Some(is);
            } else if let Some(is) =
                self.eat_one_of(&[("replication", true), ("noreplication", false)])
            {
                options.replication = Some(is);
            } else if let Some(is) = self.eat_one_of(&[("inherit", true), ("noinherit", false)]) {
                options.inherit = Some(is);
            } else if self.eat("password") || self.eat("encrypted password") {
                let is_null = self.eat("null");
                options.password =
                    Some((!is_null).then(|| self.expect_token(Kind::String)).transpose()?);
            } else if self.eat("valid until") {
                options.valid_until = Some(self.expect_token(Kind::String)?);
            } else if self.eat("connection limit") {
                options.connection_limit = Some(self.connection_limit()?);
            } else if let Some(own) = created.filter(|_| self.at_any("in role user admin")) {
                options.memberships.push(self.membership_of(own)?);
            } else if self.at_any("bypassrls createdb createrole rename reset set sysid user") {
                let option = self.symbol().to_uppercase();
                return Err(self.unsupported(format_args!("the role option {option}")));
            } else if !self.eat_any("nocreatedb nocreaterole nobypassrls") {
                return Err(self.unexpected());
            }
        }
        Ok(options)
    }

    fn membership_of(&mut self, role: &str) -> Result<Membership> {
        let (is_member, is_admin_option) = self.expect_one_of(&[
            ("in role", (true, false)),
            ("in group", (true, false)),
            ("role", (false, false)),
            ("user", (false, false)),
            ("admin", (false, true)),
        ])?;
        let (own, others) = (vec![role.to_owned()], self.list(Self::role_name)?);
        let (members, groups) = if is_member { (own, others) } else { (others, own) };
        Ok(Membership { groups, members, is_admin_option })
    }

    fn connection_limit(&mut self) -> Result<Option<u32>> {
        let is_negative = self.eat("-");
        match (self.expect_token(Kind::Number)?.parse::<i32>(), is_negative) {
            (Ok(limit), false) => Ok(Some(limit.cast_unsigned())),
            (Ok(1), true) => Ok(None),
            (Ok(_), true) => {
                Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid connection limit"))
            }
            (Err(_), _) => Err(self.invalid("a connection limit must be an integer")),
        }
    }

    /// What follows `GRANT` or `REVOKE`.
    pub(super) fn grant(&mut self, is_granted: bool) -> Result<Statement> {
        const EVERY: &[(&str, ObjectKind)] = &[
            ("all tables", ObjectKind::Table),
            ("all sequences", ObjectKind::Sequence),
            ("all functions", ObjectKind::Function),
            ("all procedures", ObjectKind::Procedure),
            ("all routines", ObjectKind::Routine),
        ];
        const KINDS: &[(&str, ObjectKind)] = &[
            ("table", ObjectKind::Table),
            ("sequence", ObjectKind::Sequence),
            ("function", ObjectKind::Function),
            ("procedure", ObjectKind::Procedure),
            ("routine", ObjectKind::Routine),
            ("schema", ObjectKind::Schema),
        ];
        let is_admin_option = !is_granted && self.eat("admin option for");
        let after_names = (1..).step_by(2).map(|at| self.symbol_at(at)).find(|it| *it != ",");
        if is_admin_option || after_names == Some(preposition(is_granted)) {
            return self.grant_of_roles(is_granted, is_admin_option);
        }
        let mut grant = self.privileges()?;
        self.refuse(&[
            "domain",
            "foreign",
            "language",
            "large object",
            "parameter",
            "tablespace",
            "type",
        ])?;
        let mut databases = None;
        if grant.on_columns.is_empty()
            && self.symbol_at(1) != preposition(is_granted)
            && self.eat("database")
        {
            databases = Some(self.list(Self::name)?);
        } else if let Some(kind) = self.eat_one_of(EVERY) {
            (grant.kind, grant.schema) =
                (kind, Some(self.expect("in schema").and_then(|()| self.name())?));
        } else {
            grant.kind = self.eat_one_of(KINDS).unwrap_or(ObjectKind::Table);
            grant.objects = Some(self.list(|parser| parser.object_of_kind(grant.kind))?);
        }
        grant.roles = self.grantees(is_granted)?;
        Ok(match databases {
            Some(names) => access(AccessStatement::OnDatabases { names, grant, is_granted }),
            None if is_granted => Statement::Grant(Box::new(grant)),
            None => Statement::Revoke(Box::new(grant)),
        })
    }

    fn grant_of_roles(&mut self, is_granted: bool, is_admin_option: bool) -> Result<Statement> {
        let groups = self.list(Self::name)?;
        self.expect(preposition(is_granted))?;
        let members = self.list(Self::role_name)?;
        let is_admin_option = is_admin_option || is_granted && self.eat("with admin option");
        self.refuse(&["granted by"])?;
        _ = !is_granted && self.cascade();
        let membership = Membership { groups, members, is_admin_option };
        Ok(access(AccessStatement::Membership { membership, is_granted }))
    }

    /// A grant of them, on nothing and to nobody. It ends after the word `ON`.
    fn privileges(&mut self) -> Result<Grant> {
        let (mut privileges, mut on_columns) = (Some(Vec::new()), Vec::new());
        if self.eat("all privileges") || self.eat("all") {
            match self.optional_name_list()? {
                names if names.is_empty() => privileges = None,
                names => on_columns.extend(Privilege::OF_COLUMNS.map(|it| (it, names.clone()))),
            }
        } else {
            let listed = self.list(|it| Ok((it.privilege()?, it.optional_name_list()?)))?;
            let whole: Vec<_>;
            (whole, on_columns) = listed.into_iter().partition(|it| it.1.is_empty());
            privileges = Some(whole.into_iter().map(|it| it.0).collect());
        }
        self.expect("on")?;
        let (kind, roles) = (ObjectKind::Table, Vec::new());
        Ok(Grant { privileges, on_columns, kind, objects: None, schema: None, roles })
    }

    fn privilege(&mut self) -> Result<Privilege> {
        self.eat_one_of(PRIVILEGES).ok_or_else(|| match self.peek().kind {
            Kind::Word | Kind::QuotedName => {
                self.unsupported(format_args!("granting or revoking \"{}\"", self.peek().text))
            }
            _ => self.unexpected(),
        })
    }

    fn grantees(&mut self, is_granted: bool) -> Result<Vec<String>> {
        self.expect(preposition(is_granted))?;
        let mut roles = self.list(|parser| {
            parser.eat("group");
            parser.role_name()
        })?;
        // Nobody can be a member of it, so what it may do does not matter.
        roles.retain(|it| it != MONITOR);
        self.refuse(&["with grant option", "granted by"])?;
        // No privilege can be passed on, so there is nothing for REVOKE to cascade to.
        _ = !is_granted && self.cascade();
        Ok(roles)
    }

    /// What follows `ALTER DEFAULT PRIVILEGES`.
    pub(super) fn default_privileges(&mut self) -> Result<Statement> {
        let (mut owners, mut schemas) = (Vec::new(), Vec::new());
        while self.at_any("for in") {
            if self.eat("for role") || self.eat("for user") {
                owners.extend(self.list(Self::role_name)?);
            } else {
                schemas.extend(self.expect("in schema").and_then(|()| self.list(Self::name))?);
            }
        }
        let is_granted = self.expect_one_of(&[("grant", true), ("revoke", false)])?;
        let mut grant = self.privileges()?;
        self.refuse(&["types"])?;
        grant.kind = self.expect_one_of(&[
            ("tables", ObjectKind::Table),
            ("sequences", ObjectKind::Sequence),
            ("functions", ObjectKind::Routine),
            ("routines", ObjectKind::Routine),
            ("schemas", ObjectKind::Schema),
        ])?;
        grant.roles = self.grantees(is_granted)?;
        Ok(access(AccessStatement::Defaults { owners, schemas, grant, is_granted }))
    }

    /// What follows `ALTER DATABASE name OWNER TO`.
    pub(super) fn database_owner(&mut self, name: String) -> Result<Statement> {
        Ok(access(AccessStatement::SetDatabaseOwner { name, owner: self.role_name()? }))
    }

    /// What follows `REASSIGN`.
    pub(super) fn reassign_owned(&mut self) -> Result<Statement> {
        let roles = self.expect("owned by").and_then(|()| self.list(Self::role_name))?;
        let to = self.expect("to").and_then(|()| self.role_name())?;
        Ok(access(AccessStatement::ReassignOwned { roles, to }))
    }

    /// What follows `DROP OWNED BY`.
    pub(super) fn drop_owned(&mut self) -> Result<Statement> {
        let (roles, cascade) = (self.list(Self::role_name)?, self.cascade());
        Ok(access(AccessStatement::DropOwned { roles, cascade }))
    }
}
