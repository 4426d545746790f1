//! Parses the sizes and paths of every command, from flags, variables and configuration files alike.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser, ValueParser},
    value_parser,
};

/// A smaller number without a unit was probably meant as megabytes or gigabytes.
const MIN_UNITLESS_BYTES: u64 = 16 << 10;

/// Replaces the parser of each size and each path of `command` and its subcommands.
pub fn set_value_parsers(command: Command) -> Command {
    let size_type = ValueParser::from(value_parser!(ByteSize)).type_id();
    let command = command.mut_args(|option| match option.get_value_parser().type_id() {
        value_type if value_type == size_type => option.value_parser(parse_size),
        value_type if value_type == ValueParser::path_buf().type_id() => {
            let hint = option.get_value_hint();
            option.value_parser(PathBufValueParser::new().try_map(expand_home)).value_hint(hint)
        }
        _ => option,
    });
    command.mut_subcommands(set_value_parsers)
}

pub fn parse_size(text: &str) -> Result<ByteSize> {
    let text = text.trim();
    let size: ByteSize = text.parse().map_err(|error: String| anyhow!(error))?;
    ensure!(
        !text.parse().is_ok_and(|number: f64| number > 0.0 && number < MIN_UNITLESS_BYTES as f64),
        "the size has no unit; write {text}MiB or {text}GiB, or {text}B for bytes"
    );
    Ok(size)
}

/// Replaces a leading `~`, which no shell expands in a configuration file or after `--option=`.
pub fn expand_home(path: PathBuf) -> Result<PathBuf> {
    if let Ok(relative_path) = path.strip_prefix("~") {
        let home = std::env::home_dir().context("cannot expand ~, because HOME is not set")?;
        return Ok(home.join(relative_path));
    }
    ensure!(
        !path.as_os_str().as_encoded_bytes().starts_with(b"~") || path.exists(),
        "~USER is not expanded; write the absolute path, or ./{}",
        path.display()
    );
    Ok(path)
}

#[cfg(test)]
mod tests {
    use clap::FromArgMatches;

    use super::*;
    use crate::{commands::Cli, options::parse_arguments};

    fn parse_server_config(text: &str) -> Result<clap::ArgMatches> {
        let file = tempfile::NamedTempFile::new()?;
        let required = "id = 'a'\ncontroller = 'c:1'\ns3_bucket = 'b'\ns3_endpoints = 'http://s:1'";
        std::fs::write(&file, format!("{required}\n{text}"))?;
        let arguments = ["pagestore", "server", "--config", file.path().to_str().unwrap()];
        let mut matches =
            parse_arguments(&Cli::build_definition(), arguments.map(Into::into).into())?;
        Cli::from_arg_matches(&matches)?;
        Ok(matches.remove_subcommand().unwrap().1)
    }

    #[test]
    fn small_size_needs_a_unit() {
        let parse_limit = |value: &str| {
            let matches =
                parse_server_config(&format!("data_dir = 'd'\nlocal_disk_limit = {value}"));
            matches.map(|matches| matches.get_one::<ByteSize>("local_disk_limit").unwrap().0)
        };
        assert!(parse_limit("800").unwrap_err().to_string().contains("write 800MiB or 800GiB"));
        for (value, expected) in [("0", 0), ("'800B'", 800), ("1073741824", 1 << 30)] {
            assert_eq!(parse_limit(value).unwrap(), expected);
        }
    }

    #[test]
    fn tilde_is_the_home_directory() {
        let parse_path = |value: &str| {
            let matches = parse_server_config(&format!("data_dir = '{value}'"));
            matches.map(|matches| matches.get_one::<PathBuf>("data_dir").unwrap().clone())
        };
        assert_eq!(parse_path("~/cache").unwrap(), std::env::home_dir().unwrap().join("cache"));
        assert_eq!(parse_path("a/~").unwrap(), PathBuf::from("a/~"));
        assert!(parse_path("~other/cache").unwrap_err().to_string().contains("~USER"));
    }
}
