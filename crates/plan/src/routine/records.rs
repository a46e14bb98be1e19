//! Assigns a whole row to a `record`.

use conclave_syntax::ast::Expr;
use conclave_value::{Result, Type};

use super::Instruction;
use super::compile::Compiler;
use super::variables::Record;
use crate::plan::{Expression, Operation};
use crate::protocol::Field;
use crate::stop::{fail, unsupported};

impl Compiler<'_> {
    /// It always takes two instructions, so that all programs for one source agree in their positions.
    pub(super) fn assign_record(&mut self, mut record: Record, expr: &Expr) -> Record {
        let mut fields = Vec::new();
        let value = self.bind(|binder| {
            let mut value = binder.value(expr, None)?;
            value.declared = binder.named_type(&value).map_or(value.declared, Into::into);
            fields = fields_for(&value)?;
            Ok(value)
        });
        self.push(Instruction::Assign(record.slot + 1, value));
        (record.shape, record.fields) = (self.program.source.shapes.number(&fields), fields);
        self.push(Instruction::Assign(record.slot, record.shape()));
        self.variables.reshape(record.clone());
        record
    }
}

/// Those of a record that holds the value [whole](Record::WHOLE).
fn fields_for(value: &Expression) -> Result<Vec<Field>> {
    let mut fields = vec![Field::new(Record::WHOLE, value.declared)];
    let row = Record::unguarded(value).map_or(value, |(_, inner)| inner);
    // An array may have a domain that its type does not show.
    let is_plain = |it: &Expression| it.base() != Type::Unknown && it.base().element().is_none();
    match &row.operation {
        _ if value.base().fields().is_some() || matches!(row.operation, Operation::Fail(_)) => {}
        Operation::Row(names) if row.operands.iter().all(is_plain) => {
            let name =
                |at: usize| names.get(at).map_or(format!("f{}", at + 1), |it| it.to_string());
            let own = row.operands.iter().enumerate();
            fields.extend(own.map(|(at, it)| Field::new(name(at), it.kept_type())));
        }
        _ if value.base() == Type::Record || value.base().is_string() => {
            unsupported!("assigning this value, whose fields have no declared types, to a record")
        }
        _ if value.base() == Type::Unknown => unsupported!("assigning this value to a record"),
        _ => fail!(FEATURE_NOT_SUPPORTED, "input of anonymous composite types is not implemented"),
    }
    Ok(fields)
}
