//! Roles as members of other roles.

use std::sync::Arc;

use conclave_plan::catalog::{Object, Role};
use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast::Membership;

use super::AccessDefiner;

impl AccessDefiner<'_, '_> {
    pub(super) async fn change_membership(
        &mut self,
        membership: &Membership,
        is_granted: bool,
    ) -> Flow<()> {
        for name in &membership.groups {
            if name.starts_with("pg_") {
                unsupported!("membership in the predefined role {name}");
            }
            let Some(group) = self.role_named(name)? else {
                unsupported!("membership in the administrator")
            };
            let may = self.executor.has_right(|rights, catalog| {
                let is_superuser = catalog.role(&group).is_some_and(|it| it.is_superuser);
                !rights.are_limited() || (!is_superuser && rights.administer(catalog, Some(&group)))
            });
            if !may {
                fail!(INSUFFICIENT_PRIVILEGE, "must have admin option on role \"{group}\"");
            }
            for member in &membership.members {
                // The administrator is every role already.
                if let Some(member) = self.role_named(member)? {
                    self.set_membership(&group, &member, is_granted, membership.is_admin_option)
                        .await?;
                }
            }
        }
        Ok(())
    }

    fn role(&self, name: &str) -> Role {
        Role::clone(self.executor.catalog().role(name).expect("it has been found"))
    }

    async fn set_membership(
        &mut self,
        group: &str,
        member: &str,
        is_granted: bool,
        is_option: bool,
    ) -> Flow<()> {
        let mut role = self.role(member);
        let groups = &mut role.details.groups;
        match (groups.get(group).copied(), is_granted) {
            (_, true) if self.role(group).is_member_of(member) => {
                fail!(INVALID_GRANT_OPERATION, "role \"{group}\" is a member of role \"{member}\"")
            }
            (Some(has_option), true) if has_option || !is_option => {
                let notice = error!(
                    SUCCESSFUL_COMPLETION,
                    "role \"{member}\" is already a member of role \"{group}\""
                );
                return self.executor.notice(Severity::Notice, notice);
            }
            (None, false) => {
                let warning =
                    error!(WARNING, "role \"{member}\" is not a member of role \"{group}\"");
                return self.executor.notice(Severity::Warning, warning);
            }
            (_, false) if !is_option => groups.remove(group),
            _ => groups.insert(group.to_owned(), is_granted && is_option),
        };
        self.executor.put_object(Object::Role(Arc::new(role))).await?;
        self.follow_groups_of(member).await
    }

    /// Must follow a change of the role's groups or of whether it inherits, or its end. That changes its members too.
    pub(super) async fn follow_groups_of(&mut self, name: &str) -> Flow<()> {
        let catalog = self.executor.work.attempt.catalog.clone();
        for role in &catalog.members_of(name) {
            self.executor.tick().await?;
            let details = catalog.details_with_groups(role)?;
            if details != role.details {
                self.executor
                    .put_object(Object::Role(Arc::new(Role { details, ..Role::clone(role) })))
                    .await?;
            }
        }
        Ok(())
    }

    /// For a group that has been dropped.
    pub(super) async fn dismiss_members_of(&mut self, group: &str) -> Flow<()> {
        let catalog = self.executor.work.attempt.catalog.clone();
        for member in
            catalog.members_of(group).iter().filter(|it| it.details.groups.contains_key(group))
        {
            let mut member = Role::clone(member);
            member.details.groups.remove(group);
            self.executor.put_object(Object::Role(Arc::new(member))).await?;
        }
        self.follow_groups_of(group).await
    }
}
