//! Creates and alters domains.

use std::sync::Arc;

use conclave_plan::bind::{admit_default, require_plain_formula};
use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, Stop, error, fail, unsupported};
use conclave_syntax::ast::{DomainAction, TypeName, unqualified};
use conclave_value::DeclaredType;

use super::drop::depended_on;
use super::{Definer, TypeDefiner, invent_name};

impl TypeDefiner<'_, '_> {
    pub(super) async fn create_domain(
        &mut self,
        name: &str,
        over: &TypeName,
        actions: &[DomainAction],
    ) -> Flow<()> {
        let over = Definer::new(self.executor).column_type(name, over)?;
        if over.base.is_row() {
            unsupported!("a domain over a composite type");
        }
        let default = self.executor.catalog().default_of(over).map(str::to_owned);
        let name = name.to_owned();
        let mut domain =
            Domain { oid: NEW_OID, name, over, not_null: false, default, checks: Vec::new() };
        actions.iter().try_for_each(|action| self.apply_to_domain(&mut domain, action))?;
        self.executor.put_object(Object::Domain(Arc::new(domain))).await
    }

    pub(super) async fn alter_domain(&mut self, name: &str, action: &DomainAction) -> Flow<()> {
        let mut domain = match self.executor.catalog().relation(name) {
            Ok(Object::Domain(domain)) => Domain::clone(domain),
            Ok(_) => fail!(WRONG_OBJECT_TYPE, "{name} is not a domain"),
            Err(_) => fail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
        };
        let old = domain.clone();
        self.apply_to_domain(&mut domain, action)?;
        if let DomainAction::SetNotNull(true)
        | DomainAction::AddCheck { is_unproven: false, .. }
        | DomainAction::Validate(_) = action
        {
            // One that reads the clock need not hold any more.
            let is_known = |check: &Check| {
                old.checks.iter().any(|it| it.name == check.name && !it.is_unproven)
            };
            let mut added = domain.clone();
            added.checks.retain(|check| !is_known(check));
            // Through another domain too.
            let has_domain = |it: &Object| it.declarations().iter().any(|it| it.domain().is_some());
            for user in self.executor.catalog().search(has_domain) {
                let Object::Table(table) = user else { continue };
                self.verify_columns(&table, &added).await?;
            }
        }
        self.executor.put_object(Object::Domain(Arc::new(domain))).await
    }

    fn apply_to_domain(&mut self, domain: &mut Domain, action: &DomainAction) -> Flow<()> {
        let context = &self.executor.work.context;
        let find = |name: &str| domain.checks.iter().position(|check| check.name == name);
        let missing = |name: &str| {
            error!(
                UNDEFINED_OBJECT,
                "constraint \"{name}\" of domain \"{}\" does not exist", domain.name
            )
        };
        match action {
            DomainAction::SetNotNull(not_null) => domain.not_null = *not_null,
            DomainAction::SetDefault(default) => {
                domain.default = default.as_ref().map(|it| it.text.clone());
                if let Some(text) = &domain.default {
                    admit_default(self.executor.catalog(), text, domain.over.base, context)?;
                }
            }
            DomainAction::AddCheck { name: Some(name), .. } if find(name).is_some() => {
                fail!(DUPLICATE_OBJECT, "constraint \"{name}\" already exists")
            }
            DomainAction::AddCheck { name, condition, is_unproven } => {
                let is_taken = |it: &str| {
                    find(it).is_some()
                        || self
                            .executor
                            .catalog()
                            .is_anothers_constraint(&beside(&domain.name, it), domain.oid)
                };
                let invent = || invent_name(&[unqualified(&domain.name)], "check", is_taken);
                let (name, is_unproven) = (name.clone().unwrap_or_else(invent), *is_unproven);
                let condition = domain.formula(&condition.text, context)?;
                require_plain_formula(&[domain.column()], &condition)?;
                domain.checks.push(Check { oid: NEW_OID, name, condition, is_unproven });
                domain.checks.sort_by(|a, b| a.name.cmp(&b.name));
            }
            DomainAction::Validate(name) => {
                let position = find(name).ok_or_else(|| missing(name))?;
                domain.checks[position].is_unproven = false;
            }
            DomainAction::DropCheck { name, if_exists } => match find(name) {
                Some(position) => drop(domain.checks.remove(position)),
                None => Definer::new(self.executor).excuse(missing(name), *if_exists)?,
            },
        }
        Ok(())
    }

    /// For a moment, the table has the domain's constraints as its own.
    async fn verify_columns(&mut self, table: &Arc<Table>, domain: &Domain) -> Flow<()> {
        let catalog = self.executor.work.attempt.catalog.clone();
        let has_it = |it: DeclaredType| catalog.domains_of(it).any(|it| it.oid == domain.oid);
        let columns = table.live_columns().filter(|(_, column)| has_it(column.declared));
        let (positions, mut strict) = (Vec::from_iter(columns.map(|it| it.0)), Table::clone(table));
        if positions.is_empty() {
            return Ok(());
        }
        for position in positions {
            strict.columns[position].not_null |= domain.not_null;
            for mut check in domain.checks.iter().filter(|it| !it.is_unproven).cloned() {
                if strict.has_constraint(&check.name) {
                    check.name =
                        invent_name(&[&check.name], "check", |it| strict.has_constraint(it));
                }
                (check.oid, check.condition.columns[0].1) = (NEW_OID, position);
                strict.checks.push(check);
            }
        }
        strict.bind_formulas()?;
        let mut outcome = Definer::new(self.executor).changer().put_verified(table, strict).await;
        if let Err(Stop::Error(error)) = &mut outcome {
            // The table has no constraint of that name.
            error.constraint = None;
        }
        outcome?;
        Definer::new(self.executor).put_table(Table::clone(table)).await
    }

    pub(super) async fn drop_users_of_domain(&mut self, gone: &Domain, cascade: bool) -> Flow<()> {
        let domain = gone.declared().domain();
        let is_it = move |it: DeclaredType| it.domain() == domain;
        let is_user = move |user: &Object| user.declarations().into_iter().any(is_it);
        loop {
            let Some(user) = self.executor.catalog().search(is_user).into_iter().next() else {
                return Ok(());
            };
            match &user {
                _ if !cascade => {
                    return Err(depended_on(&format!("type {}", gone.name), &user.title()).into());
                }
                Object::Table(table) => {
                    let found = table.live_columns().find(|(_, it)| is_it(it.declared));
                    Definer::new(self.executor)
                        .drop_column(table, found.expect("it is a user").0, cascade)
                        .await?;
                }
                _ => {
                    Definer::new(self.executor).remove(&user).await?;
                    Box::pin(Definer::new(self.executor).drop_dependents(&user, cascade)).await?;
                }
            }
        }
    }
}
