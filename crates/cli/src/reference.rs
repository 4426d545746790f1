//! Keeps the option tables of `docs/reference/configuration.md` equal to the clap definitions.

use std::fmt::Write;

use clap::{Arg, Command};

use crate::commands::{Cli, NODE_COMMANDS};

const MARKER: &str =
    "<!-- The rest is generated: UPDATE_DOCS=1 cargo test -p pagestore --bins -->\n";

fn format_row(option: &Arg) -> Option<String> {
    let key = option.get_long().filter(|&flag| flag != "config")?.replace('-', "_");
    let help = option.get_long_help().or(option.get_help())?.to_string();
    let help = help.split_whitespace().collect::<Vec<_>>().join(" ").replace('|', "\\|");
    let (description, described_default) = match help.split_once(" [default: ") {
        Some((description, default)) => (description, default.trim_end_matches([']', '.'])),
        None => (&*help, ""),
    };
    let default = match option.get_default_values() {
        [value, ..] => format!("`{}`", value.display()),
        [] if option.is_required_set() => "required".to_owned(),
        [] if !option.get_action().takes_values() => "`false`".to_owned(),
        [] => described_default.to_owned(),
    };
    let secret_mark = if option.is_hide_env_values_set() { " (secret)" } else { "" };
    Some(format!("| `{key}`{secret_mark} | {default} | {}. |\n", description.trim_end_matches('.')))
}

fn format_section(command: &Command) -> String {
    let mut section = format!("\n## pagestore {}\n\n", command.get_name());
    writeln!(section, "| Key | Default | Meaning |\n|---|---|---|").unwrap();
    section.extend(command.get_arguments().filter_map(format_row));
    section
}

#[test]
fn configuration_reference_lists_every_option() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/configuration.md");
    let actual = std::fs::read_to_string(path).unwrap();
    let definition = Cli::build_definition();
    let sections = NODE_COMMANDS.iter().filter_map(|name| definition.find_subcommand(name));
    let introduction = actual.split_once(MARKER).unwrap().0;
    let expected =
        format!("{introduction}{MARKER}{}", sections.map(format_section).collect::<String>());
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, expected).unwrap();
    } else {
        assert!(actual == expected, "run `UPDATE_DOCS=1 cargo test -p pagestore --bins`");
    }
}
