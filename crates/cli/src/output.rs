//! Results on standard output, and confirmations on the terminal.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use anyhow::{Result, bail};
use serde::Serialize;

/// Whether results are for people or for scripts.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print results and errors as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    /// Prints `value` as JSON, or the text that `format_text` makes of it.
    pub fn print<T: Serialize>(
        self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        print_line(if self.json {
            serde_json::to_string_pretty(value)?
        } else {
            format_text(value)
        })
    }
}

/// Unlike `println!`, returns an error when standard output is closed.
pub fn print_line(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Prints a line that is not worth a failure if standard output is closed.
pub fn print_progress(text: &str) {
    drop(print_line(text));
}

/// Formats rows as left-aligned columns.
pub fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Returns the JSON name of a unit variant, such as a state.
pub fn format_variant(variant: &impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}

pub fn format_bytes(byte_count: u64) -> String {
    bytesize::ByteSize(byte_count).to_string()
}

/// Guards an irreversible action.
#[derive(Clone, Copy, clap::Args)]
pub struct Confirmation {
    /// Do not ask for confirmation. It is asked only when standard input is a terminal
    #[arg(long, short)]
    yes: bool,
}

impl Confirmation {
    pub fn is_required(self) -> bool {
        !self.yes && io::stdin().is_terminal()
    }
}

/// Shows `warning`, and fails unless the user then types `expected_answer`.
pub fn ask_for_confirmation(warning: &str, expected_answer: &str) -> Result<()> {
    eprint!("{warning}\nType {expected_answer} to confirm: ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if answer.trim() != expected_answer {
        bail!("not confirmed; nothing was changed");
    }
    Ok(())
}
