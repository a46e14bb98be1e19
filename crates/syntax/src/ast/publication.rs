//! `CREATE`, `ALTER` and `DROP PUBLICATION`.

#[derive(Clone, Debug, PartialEq)]
pub enum PublicationStatement {
    Create {
        name: String,
        /// Absent for all tables.
        tables: Option<Vec<String>>,
        options: Vec<(String, Option<String>)>,
    },
    Alter(String, PublicationAction),
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum PublicationAction {
    AddTables(Vec<String>),
    SetTables(Vec<String>),
    DropTables(Vec<String>),
    SetOptions(Vec<(String, Option<String>)>),
    Rename(String),
    SetOwner(String),
}
