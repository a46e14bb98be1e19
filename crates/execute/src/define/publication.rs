//! `CREATE`, `ALTER` and `DROP PUBLICATION`.

use std::sync::Arc;

use conclave_plan::catalog::{NEW_OID, Object, Publication, Table};
use conclave_plan::replication::Action;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast::{PublicationAction, PublicationStatement};
use conclave_value::{Result, parse_bool};

use super::Definer;

fn set_options(publication: &mut Publication, options: &[(String, Option<String>)]) -> Result<()> {
    for (name, value) in options {
        let flag = value.as_deref().map_or(Some(true), parse_bool);
        let flag = flag.ok_or_else(|| error!(SYNTAX_ERROR, "{name} requires a Boolean value"));
        match (name.as_str(), value) {
            ("publish", Some(list)) => {
                let words = list.split(',').map(str::trim).filter(|it| !it.is_empty());
                publication.actions = words.map(action_named).collect::<Result<_>>()?;
            }
            ("publish", None) => fail!(SYNTAX_ERROR, "publish requires a parameter"),
            // No table has partitions.
            ("publish_via_partition_root", _) => _ = flag?,
            _ => fail!(SYNTAX_ERROR, "unrecognized publication parameter: \"{name}\""),
        }
    }
    Ok(())
}

fn action_named(word: &str) -> Result<Action> {
    let found = Action::ALL.into_iter().find(|it| format!("{it:?}").eq_ignore_ascii_case(word));
    found.ok_or_else(|| {
        error!(SYNTAX_ERROR, "unrecognized value for publication option \"publish\": \"{word}\"")
    })
}

impl Definer<'_, '_> {
    pub(super) async fn change_publications(
        &mut self,
        statement: &PublicationStatement,
    ) -> Flow<&'static str> {
        self.executor.work.begin_changing_publications()?;
        let tag = self.edit_publications(statement).await?;
        self.executor.work.publish_roster().map(|()| tag)
    }

    async fn edit_publications(&mut self, statement: &PublicationStatement) -> Flow<&'static str> {
        match statement {
            PublicationStatement::Create { name, tables, options } => {
                let mut new = Publication {
                    oid: NEW_OID,
                    name: self.free_publication_name(name)?,
                    is_for_all_tables: tables.is_none(),
                    actions: Action::ALL.into(),
                };
                set_options(&mut new, options)?;
                let tables = match tables {
                    Some(names) => self.publishable(names)?,
                    None => self.names_of_tables(|table| !table.is_temporary()),
                };
                self.put_publication(new, &tables).await.map(|()| "CREATE PUBLICATION")
            }
            PublicationStatement::Alter(name, action) => {
                self.alter_publication(name, action).await.map(|()| "ALTER PUBLICATION")
            }
            PublicationStatement::Drop { names, if_exists } => {
                for name in names {
                    match self.catalog().publication(name).cloned() {
                        Ok(old) => self.remove_publication(old).await?,
                        Err(error) => self.excuse(error, *if_exists)?,
                    }
                }
                Ok("DROP PUBLICATION")
            }
        }
    }

    async fn alter_publication(&mut self, name: &str, action: &PublicationAction) -> Flow<()> {
        use PublicationAction::*;
        let old = self.catalog().publication(name)?.clone();
        let (mut new, mut tables) =
            (Publication::clone(&old), self.names_of_tables(|it| it.is_in(&old)));
        match action {
            AddTables(_) | SetTables(_) | DropTables(_) if old.is_for_all_tables => {
                fail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "publication \"{name}\" is defined as FOR ALL TABLES"
                )
            }
            AddTables(names) => {
                let more = self.publishable(names)?;
                if let Some(table) = more.iter().find(|it| tables.contains(it)) {
                    fail!(
                        DUPLICATE_OBJECT,
                        "relation \"{table}\" is already member of publication \"{name}\""
                    );
                }
                tables.extend(more);
            }
            SetTables(names) => tables = self.publishable(names)?,
            DropTables(names) => {
                let fewer = self.publishable(names)?;
                if let Some(table) = fewer.iter().find(|it| !tables.contains(it)) {
                    fail!(UNDEFINED_OBJECT, "relation \"{table}\" is not part of the publication");
                }
                tables.retain(|it| !fewer.contains(it));
            }
            SetOptions(options) => set_options(&mut new, options)?,
            Rename(to) => new.name = self.free_publication_name(to)?,
            SetOwner(owner) => {
                let role = self.catalog().role(owner);
                if *owner != self.executor.engine.settings().administrator
                    && !role.is_some_and(|it| it.is_superuser)
                {
                    unsupported!("giving a publication to anyone but an administrator");
                }
                return Ok(());
            }
        }
        self.remove_publication(old).await?;
        self.put_publication(new, &tables).await
    }

    fn free_publication_name(&self, name: &str) -> Result<String> {
        match self.catalog().publication(name) {
            Ok(_) => fail!(DUPLICATE_OBJECT, "publication \"{name}\" already exists"),
            Err(_) => Ok(name.to_owned()),
        }
    }

    fn names_of_tables(&self, is_wanted: impl Fn(&Table) -> bool) -> Vec<String> {
        self.catalog().tables().filter(|it| is_wanted(it)).map(|it| it.name.clone()).collect()
    }

    fn publishable(&self, names: &[String]) -> Result<Vec<String>> {
        let find = |name: &String| match self.catalog().relation(&self.catalog().resolve(name))? {
            Object::Table(table) if !table.is_temporary() => Ok(table.name.clone()),
            _ => fail!(INVALID_PARAMETER_VALUE, "cannot add relation \"{name}\" to publication"),
        };
        names.iter().map(find).collect()
    }

    async fn put_publication(&mut self, publication: Publication, tables: &[String]) -> Flow<()> {
        let name = publication.name.clone();
        self.executor.put_object(Object::Publication(publication.into())).await?;
        let stored = self.catalog().publication(&name)?.clone();
        self.set_membership(tables, &stored, true).await
    }

    async fn remove_publication(&mut self, old: Arc<Publication>) -> Flow<()> {
        self.set_membership(&self.names_of_tables(|it| it.is_in(&old)), &old, false).await?;
        self.executor.work.remove_object(&Object::Publication(old)).await
    }

    async fn set_membership(
        &mut self,
        tables: &[String],
        publication: &Arc<Publication>,
        is_member: bool,
    ) -> Flow<()> {
        for name in tables {
            let mut table = self.catalog().table(name)?.clone();
            self.executor.await_access(&table).await?;
            let own = &mut Arc::make_mut(&mut table).publishing.publications;
            own.retain(|it| it.oid != publication.oid);
            own.extend(is_member.then(|| publication.clone()));
            self.executor.put_object(Object::Table(table)).await?;
            self.executor.tick().await?;
        }
        Ok(())
    }
}
