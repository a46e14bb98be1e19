//! What follows the word `PUBLICATION`.

use conclave_value::Result;

use super::Parser;
use crate::ast::{PublicationAction, PublicationStatement, Statement};

impl Parser<'_> {
    pub(super) fn create_publication(&mut self) -> Result<Statement> {
        let name = self.name()?;
        let tables = match self.eat("for all tables") {
            true => None,
            false => Some(self.after("for", Self::published_tables)?.unwrap_or_default()),
        };
        let options = self.after("with", Self::option_list)?.unwrap_or_default();
        Ok(Statement::Publication(PublicationStatement::Create { name, tables, options }.into()))
    }

    pub(super) fn alter_publication(&mut self) -> Result<Statement> {
        use PublicationAction::*;
        let name = self.name()?;
        let action = if self.eat("rename to") {
            Rename(self.name()?)
        } else if self.eat("owner to") {
            SetOwner(self.label()?)
        } else if self.eat("add") {
            AddTables(self.published_tables()?)
        } else if self.eat("drop") {
            DropTables(self.published_tables()?)
        } else {
            self.expect("set")?;
            if self.at("(") {
                SetOptions(self.option_list()?)
            } else {
                SetTables(self.published_tables()?)
            }
        };
        Ok(Statement::Publication(PublicationStatement::Alter(name, action).into()))
    }

    pub(super) fn drop_publications(&mut self) -> Result<Statement> {
        let (if_exists, names, _) = (self.eat("if exists"), self.list(Self::name)?, self.cascade());
        Ok(Statement::Publication(PublicationStatement::Drop { names, if_exists }.into()))
    }

    fn published_tables(&mut self) -> Result<Vec<String>> {
        if !self.at_any("table tables") {
            return Err(self.unexpected());
        }
        self.list(|parser| {
            parser.refuse(&["tables in schema"])?;
            parser.eat("table");
            let name = parser.without_descendants(Self::object_name)?;
            match parser.at_any("( where") {
                true => Err(parser.unsupported("publishing only some columns or rows of a table")),
                false => Ok(name),
            }
        })
    }
}
