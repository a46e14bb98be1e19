//! `CREATE EXTENSION` and its relatives. They change what a dump says, and not which functions there are.

use conclave_plan::catalog::{
    CreatedExtension, EXTENSIONS, KnownExtension, Object, PLPGSQL, STATEMENT_STATISTICS,
    require_finalized, schema_name,
};
use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, error, unsupported};
use conclave_syntax::ast::{ExtensionStatement, qualified};
use conclave_types::Level;

use super::Definer;
use super::drop::{depended_on, refuse_to_drop};

fn known(name: &str) -> Flow<&'static KnownExtension> {
    match KnownExtension::named(name) {
        Some(extension) => Ok(extension),
        None => unsupported!("the extension {name}"),
    }
}

impl Definer<'_, '_> {
    pub(super) async fn change_extensions(
        &mut self,
        statement: &ExtensionStatement,
    ) -> Flow<&'static str> {
        match statement {
            ExtensionStatement::Create { name, if_not_exists, schema } => {
                self.create_extension(known(name)?, *if_not_exists, schema.as_deref()).await?;
                Ok("CREATE EXTENSION")
            }
            ExtensionStatement::Drop { names, if_exists, cascade } => {
                for name in names {
                    let missing = error!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist");
                    match KnownExtension::named(name) {
                        None => self.excuse(missing, *if_exists)?,
                        Some(extension) if self.drop_extension(extension, *cascade).await? => {}
                        // A dump's `--clean` first drops the definitions for whose sake it has listed the extension.
                        Some(_) => self.excuse(missing, true)?,
                    }
                }
                Ok("DROP EXTENSION")
            }
            // Each dump repeats the comment that the extension comes with.
            ExtensionStatement::Comment { name, text }
                if text.as_deref() == Some(known(name)?.description) =>
            {
                Ok("COMMENT")
            }
            ExtensionStatement::Comment { .. } => {
                unsupported!("changing the comment on an extension")
            }
        }
    }

    async fn create_extension(
        &mut self,
        extension: &KnownExtension,
        if_not_exists: bool,
        schema: Option<&str>,
    ) -> Flow<()> {
        let name = extension.name;
        if name == PLPGSQL || self.catalog().created_extension(name).is_some() {
            let exists = error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists");
            return self.excuse(exists, if_not_exists);
        }
        if name == STATEMENT_STATISTICS {
            require_finalized(self.executor.work.transaction.level(), name)?;
        }
        let schema = match schema {
            Some("pg_catalog") => "pg_catalog".to_owned(),
            Some(schema) => {
                schema_name(&self.catalog().place(&qualified(schema, name))?).to_owned()
            }
            None => schema_name(&self.catalog().place(name)?).to_owned(),
        };
        if conclave_plan::catalog::is_temporary(&schema) {
            unsupported!("an extension in a temporary schema");
        } else if self.executor.work.transaction.level() < Level::V0_6 {
            let warning = error!(WARNING, "extension \"{name}\" is not recorded, since the upgrade is not finalized")
                .with_detail("Its functions work, and a dump has the extension if a stored definition calls them.");
            return self.executor.notice(Severity::Warning, warning);
        }
        let created = CreatedExtension { name: name.to_owned(), schema };
        self.executor.put_object(Object::Extension(created.into())).await
    }

    /// Returns whether `CREATE EXTENSION` had recorded it.
    async fn drop_extension(&mut self, extension: &KnownExtension, cascade: bool) -> Flow<bool> {
        if extension.name == PLPGSQL {
            unsupported!("dropping the extension {PLPGSQL}");
        } else if let Some(dependent) = self.catalog().dependent_of_extension(extension) {
            let what = format!("extension {}", extension.name);
            return Err(refuse_to_drop(&what, &dependent.title(), cascade).into());
        }
        let Some(created) = self.catalog().created_extension(extension.name).cloned() else {
            return Ok(false);
        };
        self.executor.work.remove_object(&Object::Extension(created)).await.map(|()| true)
    }

    /// For a schema that is being dropped. Definitions elsewhere keep their calls, and so keep the extension listed.
    pub(super) async fn drop_extensions_in(&mut self, schema: &str, cascade: bool) -> Flow<()> {
        for extension in &EXTENSIONS {
            let created = self.catalog().created_extension(extension.name);
            let Some(created) = created.filter(|it| it.schema == schema) else { continue };
            let object = Object::Extension(created.clone());
            if !cascade {
                return Err(depended_on(&format!("schema {schema}"), &object.title()).into());
            }
            self.executor.work.remove_object(&object).await?;
        }
        Ok(())
    }
}
