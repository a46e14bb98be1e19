//! Statements about roles, and who may use what. A role may be given as `current_user`, `current_role` or `session_user`.

use super::{ObjectKind, ObjectName};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RoleOptions {
    pub login: Option<bool>,
    pub superuser: Option<bool>,
    pub replication: Option<bool>,
    pub inherit: Option<bool>,
    /// `Some(None)` for `PASSWORD NULL`.
    pub password: Option<Option<String>>,
    pub valid_until: Option<String>,
    /// `Some(None)` for no limit.
    pub connection_limit: Option<Option<u32>>,
    /// From `IN ROLE`, `ROLE` and `ADMIN`.
    pub memberships: Vec<Membership>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Membership {
    pub groups: Vec<String>,
    pub members: Vec<String>,
    /// `WITH ADMIN OPTION`, or `ADMIN OPTION FOR`.
    pub is_admin_option: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Grant {
    /// On whole objects. Absent for `ALL PRIVILEGES`.
    pub privileges: Option<Vec<Privilege>>,
    /// Each is on the columns that it lists.
    pub on_columns: Vec<(Privilege, Vec<String>)>,
    /// `Table` stands for views too.
    pub kind: ObjectKind,
    /// Absent for `ALL TABLES IN SCHEMA schema` and the like.
    pub objects: Option<Vec<ObjectName>>,
    pub schema: Option<String>,
    /// "public" stands for everyone.
    pub roles: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
    Truncate,
    References,
    Usage,
    Execute,
    /// It is recorded, though only a table's owner gives it triggers.
    Trigger,
    Create,
    Temporary,
    Connect,
}

impl Privilege {
    pub const OF_COLUMNS: [Self; 4] = [Self::Insert, Self::Select, Self::Update, Self::References];
}

#[derive(Clone, Debug, PartialEq)]
pub enum AccessStatement {
    /// `GRANT group TO member`, or its `REVOKE`.
    Membership {
        membership: Membership,
        is_granted: bool,
    },
    /// Of `grant`, only the privileges and the roles count.
    OnDatabases {
        names: Vec<String>,
        grant: Grant,
        is_granted: bool,
    },
    /// `ALTER DEFAULT PRIVILEGES`. Its `grant` has no objects, and no schemas stand for all.
    Defaults {
        owners: Vec<String>,
        schemas: Vec<String>,
        grant: Grant,
        is_granted: bool,
    },
    SetDatabaseOwner {
        name: String,
        owner: String,
    },
    ReassignOwned {
        roles: Vec<String>,
        to: String,
    },
    DropOwned {
        roles: Vec<String>,
        cascade: bool,
    },
}
