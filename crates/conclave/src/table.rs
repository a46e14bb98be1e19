//! Columns of text.

/// Lines up `rows` under `headings`. Each column is as wide as its widest cell.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let line = |row: &[String; N]| {
        let cells: Vec<_> =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

/// A cell that may have nothing to show.
pub const NAME_WIDTH: usize = 40;

/// Names and keys are chosen by clients, who must not be able to steer an operator's terminal.
pub fn printable(text: &str) -> String {
    let mut text: Vec<char> =
        text.chars().map(|it| if it.is_control() { '?' } else { it }).collect();
    if text.len() > NAME_WIDTH {
        text.splice(NAME_WIDTH - 2.., ['.', '.']);
    }
    text.into_iter().collect()
}

pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}
