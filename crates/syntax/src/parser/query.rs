//! Queries.

use conclave_value::{Result, SqlError, SqlState, Type, Value};

use super::Parser;
use super::expression::Precedence;
use crate::Referent;
use crate::ast::*;
use crate::keywords::needs_as;
use crate::lexer::Kind;

/// Of those that are in sight at once. Each name is looked for among them.
const COMMON_TABLES_MAX: usize = 1024;

impl Parser<'_> {
    /// One within another statement. Its columns keep no collation, so only its order may name one.
    pub(super) fn query(&mut self) -> Result<Query> {
        let (outside, start, with) = (self.common_tables.len(), self.size(), self.with_clause()?);
        let query = self.query_after(with)?;
        self.common_tables.truncate(outside);
        self.refuse_ascii_collation(start).map(|()| query)
    }

    /// Whether the parenthesis that comes next holds a query and nothing else. In
    /// `((SELECT 1) + 1)` it does not, and in `((SELECT 1) UNION SELECT 2)` it does.
    pub(super) fn at_parenthesized_query(&self) -> bool {
        let mut open = (0..=crate::DEPTH_MAX as usize)
            .take_while(|&distance| self.symbol_at(distance) == "(")
            .count();
        if open == 0
            || !matches!(
                (self.symbol_at(open), self.symbol_at(open + 1)),
                ("select" | "with" | "table", _) | ("values", "(")
            )
        {
            return false;
        }
        let (mut distance, mut depth) = (open, open);
        while open > 1 && self.ahead(distance).kind != Kind::End {
            depth = depth + usize::from(self.symbol_at(distance) == "(")
                - usize::from(self.symbol_at(distance) == ")");
            distance += 1;
            if depth < open {
                open = depth;
                if !matches!(
                    self.symbol_at(distance),
                    ")" | "union"
                        | "intersect"
                        | "except"
                        | "order"
                        | "limit"
                        | "offset"
                        | "fetch"
                        | "for"
                ) {
                    return false;
                }
            }
        }
        true
    }

    pub(super) fn with_clause(&mut self) -> Result<Option<With>> {
        self.after("with", |parser| {
            let recursive = parser.eat("recursive");
            Ok(With { recursive, tables: parser.list(|parser| parser.common_table(recursive))? })
        })
    }

    fn common_table(&mut self, is_recursive: bool) -> Result<CommonTable> {
        let (name, columns) = (self.name()?, self.optional_name_list()?);
        self.expect("as")?;
        let materialized = match self.eat("materialized") {
            true => Some(true),
            false => self.eat("not materialized").then_some(false),
        };
        let outside = self.common_tables.len();
        self.common_tables.extend(is_recursive.then(|| name.clone()));
        let (start, statement) = (self.size(), self.parenthesized(Self::row_statement)?);
        self.refuse_ascii_collation(start)?;
        self.common_tables.truncate(outside);
        self.common_tables.extend(self.references.is_some().then(|| name.clone()));
        self.refuse(&["cycle"])?;
        if self.mentions.len() >= COMMON_TABLES_MAX {
            let message = format!("a statement can have at most {COMMON_TABLES_MAX} WITH queries");
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        self.mentions.push((name.clone(), 0));
        Ok(CommonTable { name, columns, statement, materialized, mentions: 0 })
    }

    /// At the end of the statement that the clause belongs to.
    pub(super) fn count_mentions(&mut self, with: &mut Option<With>) {
        for table in with.iter_mut().flat_map(|with| &mut with.tables).rev() {
            (_, table.mentions) = self.mentions.pop().expect("each entry has pushed one");
        }
    }

    /// What follows a query's parentheses is part of that query, and so sees its `WITH`.
    fn reopen(&mut self, with: &With) {
        for CommonTable { name, mentions, .. } in &with.tables {
            self.common_tables.extend(self.references.is_some().then(|| name.clone()));
            self.mentions.push((name.clone(), *mentions));
        }
    }

    pub(super) fn query_after(&mut self, with: Option<With>) -> Result<Query> {
        self.nested(|parser| {
            let mut query = parser.set_operations("union except")?;
            query.with.iter().for_each(|with| parser.reopen(with));
            let has_with = with.is_some() || query.with.is_some();
            parser.set_clause(&mut query.with, with, "WITH")?;
            let order_by = parser.list_after("order by", Self::order_item)?;
            if !order_by.is_empty() && !query.order_by.is_empty() {
                return Err(parser.invalid("multiple ORDER BY clauses not allowed"));
            }
            query.order_by.extend(order_by);
            while parser.final_clause(&mut query)? {}
            if has_with {
                parser.count_mentions(&mut query.with);
            }
            Ok(query)
        })
    }

    fn set_clause<T>(&self, slot: &mut Option<T>, clause: Option<T>, name: &str) -> Result<()> {
        if slot.is_some() && clause.is_some() {
            return Err(self.invalid(format!("multiple {name} clauses not allowed")));
        }
        *slot = slot.take().or(clause);
        Ok(())
    }

    fn final_clause(&mut self, query: &mut Query) -> Result<bool> {
        let position = self.peek().position;
        let constant = |value, base| Expr { kind: ExprKind::Literal(value, base), position };
        if self.eat("limit") {
            let limit = if self.eat("all") {
                constant(Value::Null, Type::Unknown)
            } else {
                self.expression()?
            };
            self.set_clause(&mut query.limit, Some(limit), "LIMIT")?;
        } else if self.eat("fetch first") || self.eat("fetch next") {
            let limit = if self.at_any("row rows") {
                constant(Value::Int(1), Type::Int4)
            } else {
                self.expression_above(Precedence::Sign)?
            };
            self.expect_one_of(&[("row", ()), ("rows", ())])?;
            self.refuse(&["with ties"])?;
            self.expect("only")?;
            self.set_clause(&mut query.limit, Some(limit), "LIMIT")?;
        } else if let Some(offset) = self.after("offset", Self::expression)? {
            self.eat_any("row rows");
            self.set_clause(&mut query.offset, Some(offset), "OFFSET")?;
        } else if let Some(locking) = self.after("for", Self::locking)? {
            if query.locking.replace(locking).is_some() {
                return Err(self.unsupported("more than one locking clause"));
            }
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn locking(&mut self) -> Result<Locking> {
        self.refuse(&["read only"])?;
        Ok(Locking {
            strength: self.expect_one_of(&[
                ("update", LockStrength::Update),
                ("no key update", LockStrength::NoKeyUpdate),
                ("share", LockStrength::Share),
                ("key share", LockStrength::KeyShare),
            ])?,
            tables: self.list_after("of", Self::name)?,
            wait: self
                .eat_one_of(&[("nowait", LockWait::NoWait), ("skip locked", LockWait::SkipLocked)])
                .unwrap_or(LockWait::Wait),
        })
    }

    /// `INTERSECT` binds more tightly than the other two.
    fn set_operations(&mut self, operators: &str) -> Result<Query> {
        let operand = |parser: &mut Self| {
            if operators == "intersect" {
                parser.simple_query()
            } else {
                parser.set_operations("intersect")
            }
        };
        let mut left = operand(self)?;
        while self.at_any(operators) {
            let operator = self.expect_one_of(&[
                ("union", SetOperator::Union),
                ("intersect", SetOperator::Intersect),
                ("except", SetOperator::Except),
            ])?;
            let all = !self.eat("distinct") && self.eat("all");
            let right = Box::new(self.nested(operand)?);
            self.deepen()?;
            left = QueryBody::SetOperation { operator, all, left: Box::new(left), right }.into();
        }
        Ok(left)
    }

    fn simple_query(&mut self) -> Result<Query> {
        if self.eat("values") {
            let rows = self.list(|parser| parser.parenthesized(Self::expressions))?;
            rows.iter().try_for_each(|row| self.refuse_spread_row(row))?;
            if rows.iter().any(|row| row.len() != rows[0].len()) {
                return Err(self.invalid("VALUES lists must all be the same length"));
            }
            return Ok(QueryBody::Values(rows).into());
        }
        if self.eat("table") {
            self.refuse(&["only"])?;
            self.note(Referent::Star, self.next - 1, "table");
            return self.table_query(|_| Ok(Vec::new()));
        }
        if self.at("(") {
            return self.parenthesized(Self::query);
        }
        self.expect("select")?;
        Ok(QueryBody::Select(self.nested(Self::select)?).into())
    }

    /// A table's name and a list of its columns, or none for all, as a query of them.
    pub(super) fn table_query(
        &mut self,
        columns: impl FnOnce(&mut Self) -> Result<Vec<String>>,
    ) -> Result<Query> {
        let (star, position) = (self.tokens[self.next - 1].position, self.peek().position);
        let (schema, name) = self.read_relation()?;
        self.note_from(self.tokens[self.next - 1].end, Referent::Alias, "", position);
        let table = Some(name.clone());
        let item = |name| SelectItem::Expr {
            expr: Expr { kind: ExprKind::Column { table: table.clone(), name }, position },
            alias: None,
        };
        let (columns, mut seen) = (columns(self)?, std::collections::BTreeSet::new());
        if let Some(name) = columns.iter().find(|name| !seen.insert(*name)) {
            let message = format!("column \"{name}\" specified more than once");
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        let mut items: Vec<SelectItem> = columns.into_iter().map(item).collect();
        if items.is_empty() {
            items.push(SelectItem::Wildcard { table: None, position: Position(star) });
        }
        let from =
            vec![FromItem::Table { schema, name, alias: None, position: Position(position) }];
        Ok(QueryBody::Select(Box::new(Select { items, from, ..Select::default() })).into())
    }

    /// What follows the word `SELECT`.
    fn select(&mut self) -> Result<Box<Select>> {
        let mut select = Box::<Select>::default();
        if self.eat("distinct on") {
            select.distinct = Distinct::On(self.parenthesized(Self::expressions)?);
        } else if !self.eat("all") && self.eat("distinct") {
            select.distinct = Distinct::Rows;
        }
        let has_no_items = self.at_statement_end()
            || self.at_any("from where group having order limit offset union intersect except )");
        if !has_no_items || select.distinct != Distinct::No {
            select.items = self.list(Self::select_item)?;
        }
        if self.at("into") {
            self.select_into()?;
        }
        select.from = self.list_after("from", Self::joined_tables)?;
        select.filter = self.after("where", Self::expression)?;
        self.refuse(&["group by distinct", "group by all"])?;
        self.after("group by", |parser| parser.group_by(&mut select))?;
        select.having = self.after("having", Self::expression)?;
        select.windows = self.list_after("window", |parser| {
            let name = parser.name()?;
            parser.expect("as")?;
            Ok((name, parser.window()?))
        })?;
        let mut seen = std::collections::BTreeSet::new();
        if let Some((name, _)) = select.windows.iter().find(|(name, _)| !seen.insert(name)) {
            let message = format!("window \"{name}\" is already defined");
            return Err(conclave_value::SqlError::new(
                conclave_value::SqlState::WINDOWING_ERROR,
                message,
            ));
        }
        Ok(select)
    }

    fn select_into(&mut self) -> Result<()> {
        let count = |text| {
            let signs = self.tokens[..self.next].iter().filter(|it| it.kind == Kind::Punctuation);
            signs.rev().take_while(|it| it.text != ";").filter(|it| it.text == text).count()
        };
        if count("(") != count(")") || self.selected_into.is_some() || !self.enclosing.is_empty() {
            return Err(self.invalid("SELECT ... INTO is not allowed here"));
        }
        self.expect("into")?;
        let is_temporary = self.ahead(1).kind == Kind::Word
            && !matches!(self.symbol_at(1), "from" | "where")
            && self.persistence();
        self.eat("table");
        self.selected_into = Some(self.new_name(is_temporary)?);
        Ok(())
    }

    pub(super) fn select_item(&mut self) -> Result<SelectItem> {
        let (first, position) = (self.next, self.peek().position);
        if self.eat("*") {
            self.note(Referent::Star, first, "");
            return Ok(SelectItem::Wildcard { table: None, position: Position(position) });
        }
        let expr = self.expression()?;
        let is_bare_label = matches!(self.peek().kind, Kind::Word | Kind::QuotedName)
            && !needs_as(self.symbol())
            && !self.ends_procedural_clause();
        let alias = if self.eat("as") || is_bare_label { Some(self.label()?) } else { None };
        // Neither parentheses nor an alias make one column of it.
        if let ExprKind::WholeRow(table) = expr.kind {
            self.note(Referent::Star, first, "");
            return Ok(SelectItem::Wildcard { table: Some(table), position: Position(position) });
        }
        Ok(SelectItem::Expr { expr, alias })
    }

    pub(super) fn order_item(&mut self) -> Result<OrderItem> {
        let (before, expr) = (self.ascii_collation, self.expression()?);
        self.ascii_collation = before;
        self.refuse(&["using"])?;
        let (descending, nulls_first) = self.direction();
        Ok(OrderItem { expr, descending, nulls_first })
    }

    /// Whether the order is descending, and whether nulls come first.
    pub(super) fn direction(&mut self) -> (bool, bool) {
        let descending = !self.eat("asc") && self.eat("desc");
        (
            descending,
            self.eat_one_of(&[("nulls first", true), ("nulls last", false)]).unwrap_or(descending),
        )
    }

    pub(super) fn joined_tables(&mut self) -> Result<FromItem> {
        self.nested(|parser| {
            let mut left = parser.table_reference()?;
            while parser.at_any("join inner left right full cross natural") {
                parser.deepen()?;
                left = FromItem::Join(parser.join(left)?);
            }
            Ok(left)
        })
    }

    fn join(&mut self, left: FromItem) -> Result<Box<Join>> {
        let implied = self
            .eat_one_of(&[("cross", JoinCondition::Cross), ("natural", JoinCondition::Natural)]);
        let mut kind = JoinKind::Inner;
        if implied != Some(JoinCondition::Cross)
            && !self.eat("inner")
            && let Some(outer) = self.eat_one_of(&[
                ("left", JoinKind::Left),
                ("right", JoinKind::Right),
                ("full", JoinKind::Full),
            ])
        {
            self.eat("outer");
            kind = outer;
        }
        self.expect("join")?;
        // In `a JOIN b JOIN c ON x ON y`, the first condition belongs to the second join.
        let right = if implied.is_some() { self.table_reference()? } else { self.joined_tables()? };
        let condition = match implied {
            Some(condition) => condition,
            None if self.eat("using") => JoinCondition::Using(self.name_list()?),
            None => self.expect("on").and_then(|()| self.expression()).map(JoinCondition::On)?,
        };
        if self.at("as") {
            return Err(self.unsupported("an alias for a join"));
        }
        Ok(Box::new(Join { kind, left, right, condition }))
    }

    fn table_reference(&mut self) -> Result<FromItem> {
        let lateral = self.eat("lateral");
        if self.at_parenthesized_query() {
            let query = Box::new(self.parenthesized(Self::query)?);
            let alias =
                self.alias()?.ok_or_else(|| self.invalid("subquery in FROM must have an alias"))?;
            return Ok(FromItem::Subquery { query, alias, lateral });
        }
        self.refuse(&["rows from", "xmltable ("])?;
        if self.at_function_call() {
            let (start, call) = (self.size(), Box::new(self.bare_call()?));
            self.refuse_ascii_collation(start)?;
            let with_ordinality = self.eat("with ordinality");
            let alias = if self.at_column_definitions() {
                Some(self.typed_alias(&call.name)?)
            } else {
                self.alias()?
            };
            return Ok(FromItem::Function { call, with_ordinality, alias });
        }
        if lateral {
            return Err(self.unexpected());
        }
        if self.at("(") {
            return match (self.parenthesized(Self::joined_tables)?, self.alias()?) {
                (join @ FromItem::Join(_), None) => Ok(join),
                (FromItem::Join(_), Some(_)) => Err(self.unsupported("an alias for a join")),
                _ => Err(self.invalid("syntax error at or near \")\"")),
            };
        }
        self.refuse(&["only ("])?;
        self.eat("only");
        let position = self.peek().position;
        let (schema, name) = self.read_relation()?;
        // No table has descendants.
        self.eat("*");
        let (end_of_name, alias) = (self.tokens[self.next - 1].end, self.alias()?);
        self.note_from(end_of_name, Referent::Alias, "", position);
        Ok(FromItem::Table { schema, name, alias, position: Position(position) })
    }

    fn read_relation(&mut self) -> Result<(Option<String>, String)> {
        let (start, (schema, name)) = (self.next, self.qualified_name()?);
        self.pace.burn(2 * self.mentions.len())?;
        if schema.is_none()
            && let Some((_, count)) = self.mentions.iter_mut().rfind(|(own, _)| *own == name)
        {
            *count += 1;
        }
        match &schema {
            None if self.common_tables.contains(&name) => {}
            None => self.note(Referent::Relation, start, &name),
            Some(schema) => self.note(Referent::Relation, start, &qualified(schema, &name)),
        }
        Ok((schema, name))
    }

    fn at_column_definitions(&self) -> bool {
        let list = if self.at("as") && !self.at("as (") { 2 } else { 1 };
        (self.at("as") || self.at_name())
            && self.symbol_at(list) == "("
            && !matches!(self.symbol_at(list + 2), "," | ")")
    }

    fn typed_alias(&mut self, function: &str) -> Result<Alias> {
        let name = if self.eat("as") && self.at("(") { function.to_owned() } else { self.name()? };
        let columns =
            self.parenthesized(|parser| parser.list(|it| Ok((it.name()?, it.type_name()?))))?;
        let (columns, types) = columns.into_iter().unzip();
        Ok(Alias { name, columns, types })
    }

    fn alias(&mut self) -> Result<Option<Alias>> {
        if self.at_column_definitions() {
            return Err(self.invalid("only a function can have a list of column definitions"));
        } else if !self.eat("as") && !self.at_name() {
            return Ok(None);
        }
        Ok(Some(Alias {
            name: self.name()?,
            columns: self.optional_name_list()?,
            types: Vec::new(),
        }))
    }
}
